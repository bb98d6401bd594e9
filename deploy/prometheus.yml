# An example, for the cluster in the guide. The directory `viewer` is beside this file, from:
#   tidewater tls issue CA_DIR --role viewer --name prometheus --out viewer
global:
  scrape_interval: 5s
rule_files: [prometheus-rules.yml]
scrape_configs:
  - job_name: tidewater
    scheme: https
    tls_config:
      ca_file: viewer/ca-cert.pem
      cert_file: viewer/client-cert.pem
      key_file: viewer/client-key.pem
    static_configs:
      # Every controller, and every agent's --metrics.
      - targets: ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
      - targets: ["10.0.0.1:7402", "10.0.0.2:7402", "10.0.0.3:7402"]
