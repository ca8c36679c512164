# Scrapes the two nodes of one machine. `tandemkv configure` assigns loopback ports from 9400.
# The rules and the dashboard need the job name and the label `cluster`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: tandemkv
    static_configs:
      - targets: ["127.0.0.1:9400", "127.0.0.1:9401"]
        labels:
          cluster: game
