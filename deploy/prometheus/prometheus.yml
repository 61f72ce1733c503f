# Scrapes a Lockstep cluster. Relative paths start from this file's folder.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: lockstep
    scheme: https
    tls_config: {ca_file: certs/ca.pem, cert_file: certs/operator.pem, key_file: certs/operator.pem}
    # Make it with:  lockstep targets --config cluster.yaml > targets.json
    file_sd_configs: [{files: [targets.json]}]
