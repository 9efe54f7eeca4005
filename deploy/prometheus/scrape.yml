# For prometheus.yml. The token needs only the right to read: `winnow token make prometheus`.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: winnow
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/winnow-authority.pem
    authorization:
      credentials_file: /etc/prometheus/winnow-token
    static_configs:
      - targets: ["c1:9640", "c2:9640", "c3:9640"]

  # No token works while the stores have no quorum. This needs none, and shows which of them serve.
  - job_name: winnow-health
    scheme: https
    metrics_path: /health
    params: { as_metrics: ["true"] }
    tls_config:
      ca_file: /etc/prometheus/winnow-authority.pem
    static_configs:
      - targets: ["c1:9640", "c2:9640", "c3:9640"]
