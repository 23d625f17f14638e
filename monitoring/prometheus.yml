# Scrapes `tillerkv cluster --metrics` with its default ports.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tillerkv
    static_configs:
      - targets: [127.0.0.1:7106, 127.0.0.1:7107, 127.0.0.1:7108, 127.0.0.1:7109, 127.0.0.1:7110, 127.0.0.1:7111]
