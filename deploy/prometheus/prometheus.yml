# Scrapes the default cluster of `recallstore cluster up`. For replicas with https URLs, add
# `scheme: https` and `tls_config: {ca_file: ca.crt}` to the job.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: recallstore
    static_configs:
      - targets:
          - 127.0.0.1:7400
          - 127.0.0.1:7402
          - 127.0.0.1:7404
          - 127.0.0.1:7406
          - 127.0.0.1:7408
          - 127.0.0.1:7410
