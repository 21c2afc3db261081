# A whole Prometheus configuration for one node. To add to yours, take the rule file and the job.
global:
  # Not shorter: the finer the counts, the closer they tell when this node's wallets paid.
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: larkspur  # the alerts and the dashboard rely on this name
    static_configs:
      - targets: ["127.0.0.1:7401"]
    # A copy of the node's api.token, beside this file.
    authorization: {credentials_file: larkspur.token}
