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
