# A firm scrapes its own gateways, which report on every server of the union.
global:
  scrape_interval: 15s # each scrape has the gateway poll all servers
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerwatch
    static_configs:
      - targets: ["127.0.0.1:8080"]
    # For a gateway with TLS:
    # scheme: https
    # tls_config: {ca_file: gateway-ca.crt, cert_file: caller.crt, key_file: caller.key}
