rule_files: [../alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a blocked zone is critical once for its site, and a clear zone is not
    interval: 15s
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="a2"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a2", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x20}
      - {series: 'kernwick_zone_closed{instance="a1", zone="dock"}', values: 1x20}
      - {series: 'kernwick_zone_clear{instance="a1", zone="dock"}', values: 0x20}
      - {series: 'kernwick_zone_closed{instance="a2", zone="dock"}', values: 1x20}
      - {series: 'kernwick_zone_clear{instance="a2", zone="dock"}', values: 0x20}
      - {series: 'kernwick_zone_closed{instance="a1", zone="open"}', values: 0x20}
      - {series: 'kernwick_zone_clear{instance="a1", zone="open"}', values: 0x20}
      # In site b, an immobilized robot without a position leaves a message pending.
      - {series: 'kernwick_zone_closed{instance="b1", zone="dock"}', values: 1x20}
      - {series: 'kernwick_zone_clear{instance="b1", zone="dock"}', values: 1x20}
      - {series: 'kernwick_unknown_positions{instance="b1"}', values: 1x20}
      - {series: 'kernwick_oldest_pending_message_age_seconds{instance="b1", priority="safety"}', values: 0+15x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site, zone) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KernwickZoneNotClear", severity="critical", site="a", zone="dock"}', value: 1}
          - {labels: '{alertname="KernwickSafetyMessagePending", severity="warning", site="b"}', value: 1}

  - name: a removed robot that is not off site is critical
    interval: 15s
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_removed_on_site{instance="a1"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KernwickPositionsUnusable", site="a"}', value: 1}]

  - name: a site with two active voters has too few
    interval: 1m
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x20}
      - {series: 'kernwick_ledger_voters{instance="a1"}', values: 2x20}
      - {series: 'kernwick_ledger_active_voters{instance="a1"}', values: 2x20}
      - {series: 'kernwick_ledger_voters{instance="b1"}', values: 3x20}
      - {series: 'kernwick_ledger_active_voters{instance="b1"}', values: 3x20}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="KernwickTooFewVoters", site="a"}', value: 1}]

  - name: a site stays critical after its last gateway has stopped
    interval: 1m
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 1 0x600}
      - {series: 'up{job="kernwick", instance="a2"}', values: 1x4 0x600}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x600}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1 stale}
      - {series: 'kernwick_info{job="kernwick", instance="a2", site="a"}', values: 1x4 stale}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x600}
      - {series: 'kernwick_ledger_quorum{instance="a2"}', values: 1 0x3 stale}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="KernwickNoQuorum", site="a"}', value: 1}]
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 9h
        exp_samples:
          - {labels: '{alertname="KernwickSiteDown", site="a"}', value: 1}
          - {labels: '{alertname="KernwickGatewayDown", site="a"}', value: 2}

  - name: a gateway that first answered late keeps its site
    interval: 1m
    input_series:
      - {series: 'up{job="kernwick", instance="a1"}', values: 0x2 1x2 0x5}
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: _x3 1x2 stale}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KernwickSiteDown"}', value: 1}]
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="KernwickSiteDown", site="a"}', value: 1}]

  - name: a held site is critical once, and a serving one is not
    interval: 15s
    input_series:
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="a2", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="a2"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x20}
      - {series: 'kernwick_ledger_phase{instance="a1", phase="held"}', values: 1x20}
      - {series: 'kernwick_ledger_phase{instance="a2", phase="held"}', values: 1x20}
      - {series: 'kernwick_ledger_phase{instance="b1", phase="held"}', values: 0x20}
      - {series: 'kernwick_ledger_phase{instance="b1", phase="serving"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, site, phase) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="KernwickSiteNotServing", site="a", phase="held"}', value: 1}]

  - name: a token alerts in its last 14 days
    interval: 1m
    input_series:
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x5}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x5}
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x5}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x5}
      - {series: 'kernwick_token_expiry_timestamp_seconds{instance="a1"}', values: 1123200x5}
      - {series: 'kernwick_token_expiry_timestamp_seconds{instance="b1"}', values: 1296000x5}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KernwickTokenExpiring", site="a"}', value: 1}]

  - name: sender names alert at half of their limit, and other limits do not
    interval: 1m
    input_series:
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x10}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x10}
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x10}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x10}
      - {series: 'kernwick_capacity_used_ratio{instance="a1", limit="max_sender_count"}', values: 0.51x10}
      - {series: 'kernwick_capacity_used_ratio{instance="b1", limit="max_sender_count"}', values: 0.49x10}
      - {series: 'kernwick_capacity_used_ratio{instance="b1", limit="max_retained"}', values: 0.7x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="KernwickSenderNamesLow", site="a"}', value: 1}]

  - name: a failed safety message alerts for 15 minutes
    interval: 1m
    input_series:
      - {series: 'kernwick_info{job="kernwick", instance="a1", site="a"}', values: 1x20}
      - {series: 'kernwick_info{job="kernwick", instance="b1", site="b"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="a1"}', values: 1x20}
      - {series: 'up{job="kernwick", instance="b1"}', values: 1x20}
      - {series: 'kernwick_last_failure_timestamp_seconds{instance="a1", priority="safety"}', values: 0 60x19}
      - {series: 'kernwick_last_failure_timestamp_seconds{instance="b1", priority="safety"}', values: 0x20}
      - {series: 'kernwick_last_failure_timestamp_seconds{instance="b1", priority="bulk"}', values: 0 60x19}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KernwickSafetyMessageFailed", site="a"}', value: 1}]
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: []
