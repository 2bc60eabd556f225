# The least that Prometheus needs to watch one server.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: lanternwall # the alerts and the dashboard rely on this name
    static_configs:
      - targets: ["127.0.0.1:7405"]
