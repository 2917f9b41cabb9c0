# Watches the node on this machine. The rules rely on the job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stepwise
    static_configs:
      - targets: ["127.0.0.1:7700"]
