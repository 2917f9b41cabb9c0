# Watches the node on this machine. The rules rely on the job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stepwise
    static_configs:
      - targets: ["127.0.0.1:7700"]
    # Unless the home is open, copy its api.token to a file that only Prometheus can read, and name it here.
    # authorization:
    #   credentials_file: /etc/prometheus/stepwise.token
