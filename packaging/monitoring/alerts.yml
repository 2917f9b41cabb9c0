# Prometheus alert rules. docs/operate/alerts.md says what to do about each.
groups:
  - name: stepwise
    rules:
      - alert: StepwiseDown
        expr: up{job="stepwise"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer
          runbook: docs/operate/alerts.md#stepwisedown
      - alert: StepwiseHalted
        expr: stepwise_halted == 1
        labels: {severity: critical}
        annotations:
          summary: The node has stopped voting and serving
          runbook: docs/operate/alerts.md#stepwisehalted
      - alert: StepwiseStale
        expr: stepwise_stale == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node sees no new block
          runbook: docs/operate/alerts.md#stepwisestale
      - alert: StepwiseSyncing
        expr: stepwise_ready + stepwise_halted + stepwise_stale == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The node has been catching up for 15 minutes
          runbook: docs/operate/alerts.md#stepwisesyncing
      - alert: StepwiseNotVoting
        expr: stepwise_validator * stepwise_ready > stepwise_voting
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The validator serves but does not vote
          runbook: docs/operate/alerts.md#stepwisenotvoting
      - alert: StepwiseFewPeers
        expr: >-
          2 * (stepwise_peers + 1) < stepwise_validators + stepwise_quorum_validators
          and stepwise_validator == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over half of the validators that the network can spare do not vote
          runbook: docs/operate/alerts.md#stepwisefewpeers
      - alert: StepwiseOverBudget
        expr: increase(stepwise_over_budget_blocks_total[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: Blocks take this node longer than the budget
          runbook: docs/operate/alerts.md#stepwiseoverbudget
      - alert: StepwiseFuseBlown
        expr: increase(stepwise_blown_fuses_total[1h]) > 1
        labels: {severity: warning}
        annotations:
          summary: This node could not fill its blocks in half the budget
          runbook: docs/operate/alerts.md#stepwisefuseblown
      - alert: StepwiseDiskLow
        expr: stepwise_disk_free_bytes < stepwise_disk_bytes / 2 + 2^30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk has too little room for a migration
          runbook: docs/operate/alerts.md#stepwisedisklow
      - alert: StepwiseDiskFilling
        expr: predict_linear(stepwise_disk_free_bytes[30m], 2 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The disk will be full within two hours
          runbook: docs/operate/alerts.md#stepwisediskfilling
      - alert: StepwiseArchiveGap
        expr: stepwise_archive_gap_blocks > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The history archive lacks blocks that this follower does not have
          runbook: docs/operate/alerts.md#stepwisearchivegap
      - alert: StepwiseRefusingClients
        expr: >-
          sum without (route, code) (rate(stepwise_http_requests_total{code="429"}[5m]))
          > 0.05 * sum without (route, code) (rate(stepwise_http_requests_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of requests are refused as too many
          runbook: docs/operate/alerts.md#stepwiserefusingclients
      - alert: StepwiseNotReadyForUpgrade
        expr: stepwise_upgrade_ready == 0 unless delta(stepwise_upgrade_trial_items[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This validator has not reported ready for the pending upgrade
          runbook: docs/operate/alerts.md#stepwisenotreadyforupgrade
      - alert: StepwiseUpgradeLacksQuorum
        expr: stepwise_upgrade_ready_validators < stepwise_upgrade_needed_validators unless delta(stepwise_upgrade_trial_items[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Too few validators are ready, so the upgrade will lapse
          runbook: docs/operate/alerts.md#stepwiseupgradelacksquorum
      - alert: StepwiseTrialFailed
        expr: stepwise_upgrade_trial_findings > 0
        labels: {severity: warning}
        annotations:
          summary: The pending upgrade has failed this node's trial
          runbook: docs/operate/alerts.md#stepwisetrialfailed
      - alert: StepwiseMigrationPaused
        expr: max without (phase) (stepwise_migration_phase{phase="paused"}) == 1
        for: 15m
        labels: {severity: info}
        annotations:
          summary: The sweep is paused
          runbook: docs/operate/alerts.md#stepwisemigrationpaused
      - alert: StepwiseMigrationStuck
        expr: >-
          max without (state) (changes(stepwise_migration_items{state="swept"}[10m])) == 0
          and max without (phase) (min_over_time(stepwise_migration_phase{phase="migrating"}[10m])) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nobody paused the sweep, and it has converted nothing for 10 minutes
          runbook: docs/operate/alerts.md#stepwisemigrationstuck
      - alert: StepwiseItemsParked
        expr: max without (state) (stepwise_migration_items{state="parked"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Some items did not convert, and their owners are refused
          runbook: docs/operate/alerts.md#stepwiseitemsparked
      - alert: StepwiseCallsOverdue
        expr: stepwise_overdue_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: A record has waited over 10 minutes for its scheduled call
          runbook: docs/operate/alerts.md#stepwisecallsoverdue
      - alert: StepwiseNoMargin
        expr: max without (kind) (stepwise_notice{kind=~"no-margin|no-quorum"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The network has no validator to spare
          runbook: docs/operate/alerts.md#stepwisenomargin
      - alert: StepwisePaymentsSlowed
        expr: max without (kind) (stepwise_notice{kind=~"payments-slowed|witness-slow"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Payments wait or are refused
          runbook: docs/operate/alerts.md#stepwisepaymentsslowed
      - alert: StepwiseCertificates
        expr: max without (kind) (stepwise_notice{kind=~"certificate-unusable|certificate-expiring"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A certificate has expired, soon will, or cannot be read
          runbook: docs/operate/alerts.md#stepwisecertificates
      - alert: StepwiseArchiveFailing
        expr: max without (kind) (stepwise_notice{kind=~"archive-failing"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The archive takes no blocks, so none is pruned
          runbook: docs/operate/alerts.md#stepwisearchivefailing
      - alert: StepwiseCallsFail
        expr: max without (kind) (stepwise_notice{kind=~"calls-fail"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Far more calls fail than before the upgrade
          runbook: docs/operate/alerts.md#stepwisecallsfail
      - alert: StepwiseCallsHeld
        expr: max without (kind) (stepwise_notice{kind=~"calls-held"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The operators suspend calls
          runbook: docs/operate/alerts.md#stepwisecallsheld
      - alert: StepwiseChangeLapsed
        expr: max without (kind) (stepwise_notice{kind=~".*-lapsed"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An authorized change has lapsed
          runbook: docs/operate/alerts.md#stepwisechangelapsed
      - alert: StepwiseWrongClocks
        expr: max without (kind) (stepwise_notice{kind=~"clocks"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A clock is wrong
          runbook: docs/operate/alerts.md#stepwisewrongclocks
