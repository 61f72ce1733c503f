# Scrapes a Lockstep cluster. Relative paths start from this file's folder.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: lockstep
    scheme: https
    # Make the credential with:  lockstep certs user prometheus --role reader --config cluster.yaml
    tls_config: {ca_file: certs/ca.pem, cert_file: certs/prometheus.pem, key_file: certs/prometheus.pem}
    # Make it with:  lockstep targets --config cluster.yaml > targets.json
    file_sd_configs: [{files: [targets.json]}]
