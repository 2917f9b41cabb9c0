# For `promtool test rules`. Each alert has a node `bad` on which it fires, and a node `good` that comes close.
rule_files: [../packaging/monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="stepwise", instance="bad"}', values: 1 0x30}
      - {series: 'up{job="stepwise", instance="good"}', values: 0x28 1x3}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseDown", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseDown", alertstate="firing", instance="bad", severity="critical", job="stepwise"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_halted{instance="bad"}', values: 0x29 1}
      - {series: 'stepwise_halted{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseHalted", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseHalted", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_stale{instance="bad"}', values: 0x27 1x3}
      - {series: 'stepwise_stale{instance="good"}', values: 0x29 1}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseStale", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseStale", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_ready{instance="bad"}', values: 0x30}
      - {series: 'stepwise_halted{instance="bad"}', values: 0x30}
      - {series: 'stepwise_stale{instance="bad"}', values: 0x30}
      - {series: 'stepwise_ready{instance="good"}', values: 1x20 0x10}
      - {series: 'stepwise_halted{instance="good"}', values: 0x30}
      - {series: 'stepwise_stale{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseSyncing", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseSyncing", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_validator{instance="bad"}', values: 1x30}
      - {series: 'stepwise_ready{instance="bad"}', values: 1x30}
      - {series: 'stepwise_voting{instance="bad"}', values: 0x30}
      - {series: 'stepwise_validator{instance="good"}', values: 0x30}
      - {series: 'stepwise_ready{instance="good"}', values: 1x30}
      - {series: 'stepwise_voting{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseNotVoting", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseNotVoting", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_peers{instance="bad"}', values: 49x30}
      - {series: 'stepwise_validators{instance="bad"}', values: 60x30}
      - {series: 'stepwise_quorum_validators{instance="bad"}', values: 41x30}
      - {series: 'stepwise_validator{instance="bad"}', values: 1x30}
      - {series: 'stepwise_peers{instance="good"}', values: 50x30}
      - {series: 'stepwise_validators{instance="good"}', values: 60x30}
      - {series: 'stepwise_quorum_validators{instance="good"}', values: 41x30}
      - {series: 'stepwise_validator{instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseFewPeers", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseFewPeers", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_over_budget_blocks_total{instance="bad"}', values: 0+1x30}
      - {series: 'stepwise_over_budget_blocks_total{instance="good"}', values: 7x25 8x5}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseOverBudget", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseOverBudget", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_blown_fuses_total{instance="bad"}', values: 0x10 1x10 3x10}
      - {series: 'stepwise_blown_fuses_total{instance="good"}', values: 7x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseFuseBlown", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseFuseBlown", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_disk_free_bytes{instance="bad"}', values: 400000000000x30}
      - {series: 'stepwise_disk_bytes{instance="bad"}', values: 900000000000x30}
      - {series: 'stepwise_disk_free_bytes{instance="good"}', values: 500000000000x30}
      - {series: 'stepwise_disk_bytes{instance="good"}', values: 900000000000x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseDiskLow", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseDiskLow", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_disk_free_bytes{instance="bad"}', values: 1000-10x30}
      - {series: 'stepwise_disk_free_bytes{instance="good"}', values: 1000-1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseDiskFilling", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseDiskFilling", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_archive_gap_blocks{instance="bad"}', values: 0x15 1x15}
      - {series: 'stepwise_archive_gap_blocks{instance="good"}', values: 0x24 900x5}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseArchiveGap", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseArchiveGap", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_http_requests_total{code="429", instance="bad"}', values: 0+10x30}
      - {series: 'stepwise_http_requests_total{code="202", instance="bad"}', values: 0+90x30}
      - {series: 'stepwise_http_requests_total{code="429", instance="good"}', values: 0+1x30}
      - {series: 'stepwise_http_requests_total{code="202", instance="good"}', values: 0+99x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseRefusingClients", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseRefusingClients", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_upgrade_ready{instance="bad"}', values: 0x30}
      - {series: 'stepwise_upgrade_ready{instance="trying"}', values: 0x30}
      - {series: 'stepwise_upgrade_trial_items{instance="bad"}', values: 9x30}
      - {series: 'stepwise_upgrade_trial_items{instance="trying"}', values: 0+9x30}
      - {series: 'stepwise_upgrade_ready{instance="good"}', values: 0x28 1x2}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseNotReadyForUpgrade", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseNotReadyForUpgrade", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_upgrade_trial_items{instance="bad"}', values: 9x30}
      - {series: 'stepwise_upgrade_trial_items{instance="trying"}', values: 0+9x30}
      - {series: 'stepwise_upgrade_ready_validators{instance="trying"}', values: 0x30}
      - {series: 'stepwise_upgrade_needed_validators{instance="trying"}', values: 41x30}
      - {series: 'stepwise_upgrade_ready_validators{instance="bad"}', values: 40x30}
      - {series: 'stepwise_upgrade_needed_validators{instance="bad"}', values: 41x30}
      - {series: 'stepwise_upgrade_ready_validators{instance="good"}', values: 41x30}
      - {series: 'stepwise_upgrade_needed_validators{instance="good"}', values: 41x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseUpgradeLacksQuorum", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseUpgradeLacksQuorum", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_upgrade_trial_findings{instance="bad"}', values: 0x28 1x2}
      - {series: 'stepwise_upgrade_trial_findings{instance="good"}', values: 0x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseTrialFailed", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseTrialFailed", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_migration_phase{phase="paused", instance="bad"}', values: 1x30}
      - {series: 'stepwise_migration_phase{phase="paused", instance="good"}', values: 0x30}
      - {series: 'stepwise_migration_phase{phase="migrating", instance="good"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseMigrationPaused", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseMigrationPaused", alertstate="firing", instance="bad", severity="info"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_migration_items{state="swept", instance="bad"}', values: 500x30}
      - {series: 'stepwise_migration_phase{phase="migrating", instance="bad"}', values: 1x30}
      - {series: 'stepwise_migration_items{state="swept", instance="good"}', values: 500+1x30}
      - {series: 'stepwise_migration_phase{phase="migrating", instance="good"}', values: 1x30}
      - {series: 'stepwise_migration_items{state="swept", instance="just-resumed"}', values: 500x30}
      - {series: 'stepwise_migration_phase{phase="migrating", instance="just-resumed"}', values: 0x27 1x3}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseMigrationStuck", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseMigrationStuck", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_migration_items{state="parked", instance="bad"}', values: 0x29 1}
      - {series: 'stepwise_migration_items{state="parked", instance="good"}', values: 0x30}
      - {series: 'stepwise_migration_items{state="swept", instance="good"}', values: 9x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseItemsParked", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseItemsParked", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_overdue_seconds{instance="bad"}', values: 0+60x30}
      - {series: 'stepwise_overdue_seconds{instance="good"}', values: 6x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseCallsOverdue", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseCallsOverdue", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="no-margin"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="no-margin"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseNoMargin", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseNoMargin", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="payments-slowed"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="payments-slowed"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwisePaymentsSlowed", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwisePaymentsSlowed", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="certificate-expiring"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="certificate-expiring"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseCertificates", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseCertificates", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="archive-failing"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="archive-failing"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseArchiveFailing", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseArchiveFailing", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="calls-fail"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="calls-fail"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseCallsFail", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseCallsFail", alertstate="firing", instance="bad", severity="critical"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="calls-held"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="calls-held"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseCallsHeld", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseCallsHeld", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="upgrade-lapsed"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="upgrade-lapsed"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseChangeLapsed", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseChangeLapsed", alertstate="firing", instance="bad", severity="warning"}'}]
  - interval: 1m
    input_series:
      - {series: 'stepwise_notice{instance="bad", kind="clocks"}', values: 1x30}
      - {series: 'stepwise_notice{instance="good", kind="clocks"}', values: 0x29 1}
      - {series: 'stepwise_notice{instance="good", kind="serving"}', values: 1x30}
    promql_expr_test:
      - expr: ALERTS{alertname="StepwiseWrongClocks", alertstate="firing"}
        eval_time: 30m
        exp_samples: [{value: 1, labels: 'ALERTS{alertname="StepwiseWrongClocks", alertstate="firing", instance="bad", severity="warning"}'}]
