rule_files: [../alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a certificate with 20 of its 30 days left is not due for renewal
    interval: 15s
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_certificate_expiry_timestamp_seconds{job="kernwick", instance="a1", certificate="earliest_member"}', values: 1728000x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: KernwickCertificateExpiring, exp_alerts: []}
