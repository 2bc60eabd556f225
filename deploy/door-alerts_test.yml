rule_files: [door-alerts.yml]
tests:
  - name: each warning comes before a reader is turned away
    interval: 1m
    input_series:
      - {series: lanternwall_door_stock, values: 4000-100x10}
      - {series: lanternwall_door_given_today, values: 0+100x10}
      - {series: lanternwall_door_daily_limit, values: 1000x10}
      - {series: lanternwall_door_certificate_failing, values: 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 7m, exp_samples: []}
      - expr: count by (alertname) (ALERTS)
        eval_time: 8m
        exp_samples: [{labels: '{alertname="LanternwallDoorNearLimit"}', value: 1}]
      - expr: count(ALERTS{alertname="LanternwallDoorStockLow"})
        eval_time: 10m
        exp_samples: [{labels: "{}", value: 1}]

  - name: faults
    interval: 1m
    input_series:
      - {series: 'up{job="lanternwall-door"}', values: 0x10}
      - {series: 'lanternwall_door_refusals_total{reason="fault"}', values: 0+1x10}
      - {series: 'lanternwall_door_refusals_total{reason="limit"}', values: 0+1x10}
      - {series: lanternwall_door_certificate_failing, values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="LanternwallDoorDown"}', value: 1}
          - {labels: '{alertname="LanternwallDoorFaulty"}', value: 2}
