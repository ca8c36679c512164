# `tandemkv metrics-targets --output NAME.targets.json` writes the targets of one cluster, with the
# labels `job` and `cluster` that the rules and the dashboard need. Put that file beside this one.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  # The job of a target without that label, such as a game server. It must not count as a node.
  - job_name: tandemkv-client
    file_sd_configs:
      - files: ["*.targets.json"]
