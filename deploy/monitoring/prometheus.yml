# `tandemkv metrics-targets --output NAME.targets.json` writes the targets of one cluster, with the
# labels `job` and `cluster` that the rules and the dashboard need. Put that file beside this one.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: tandemkv
    file_sd_configs:
      - files: ["*.targets.json"]
