# For `promtool test rules`: what takes days, or hundreds of cars.
rule_files: [../../examples/config/alerts.yml]
evaluation_interval: 1m
tests:
  - name: The vans' pace of 1.44 GB a day passes their limit in 30 days, and the fleet's limit has room
    interval: 1m
    input_series:
      - {series: 'sidelink_relay_month_age_seconds{instance="a"}', values: 2x1600}
      - {series: 'sidelink_relay_month_start_timestamp_seconds{instance="a"}', values: 0x1600}
      - {series: 'sidelink_relay_month_end_timestamp_seconds{instance="a"}', values: 2592000x1600}
      - {series: 'sidelink_relay_limit_bytes{instance="a", of="group vans"}', values: 40000000000x1600}
      - {series: 'sidelink_relay_limit_spent_bytes{instance="a", of="group vans"}', values: 0+1000000x1600}
      - {series: 'sidelink_relay_limit_bytes{instance="a", of="the fleet"}', values: 45000000000x1600}
      - {series: 'sidelink_relay_limit_spent_bytes{instance="a", of="the fleet"}', values: 0+1000000x1600}
    alert_rule_test:
      - {eval_time: 23h, alertname: LimitWillBePassed}
      - eval_time: 26h
        alertname: LimitWillBePassed
        exp_alerts:
          - exp_labels: {severity: warning, of: group vans}
            exp_annotations: {summary: "At the last day's pace, group vans needs 108% of its monthly limit"}
  - name: A limit warns at 80%, and a relay that is cut off is not believed
    interval: 1m
    input_series:
      - {series: 'sidelink_relay_month_age_seconds{instance="a"}', values: 2x100}
      - {series: 'sidelink_relay_month_end_timestamp_seconds{instance="a"}', values: 2592000x100}
      - {series: 'sidelink_relay_limit_bytes{instance="a", of="the fleet"}', values: 100x100}
      - {series: 'sidelink_relay_limit_spent_bytes{instance="a", of="the fleet"}', values: 0+1x100}
      - {series: 'sidelink_relay_cars_near_limit{instance="a"}', values: 0x50 3x49}
      - {series: 'sidelink_relay_month_age_seconds{instance="b"}', values: 900+60x100}
      - {series: 'sidelink_relay_month_end_timestamp_seconds{instance="b"}', values: 2592000x100}
      - {series: 'sidelink_relay_limit_spent_bytes{instance="b", of="the fleet"}', values: 500x100}
    alert_rule_test:
      - {eval_time: 79m, alertname: LimitNear}
      - {eval_time: 79m, alertname: LimitReached}
      - {eval_time: 50m, alertname: CarsNearLimit}
      - eval_time: 80m
        alertname: LimitNear
        exp_alerts:
          - exp_labels: {severity: warning, of: the fleet}
            exp_annotations: {summary: 80% of the monthly limit of the fleet is spent}
      - eval_time: 80m
        alertname: CarsNearLimit
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 3 cars have used 80% of their own monthly limits}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LimitsUnread"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="b"}', value: 1}]
  - name: An evening's fall in an hour is no outage, and the loss of one carrier is
    interval: 1m
    input_series:
      - {series: 'sidelink_relay_cars{instance="a"}', values: 6000-100x60 0x10 6000x10 2000x30 6000x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="CarsVanished", alertstate="firing"}[1h])', eval_time: 55m}
      - expr: count(ALERTS{alertname="CarsVanished", alertstate="firing"})
        eval_time: 85m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertname="CarsVanished", alertstate="firing"})
        eval_time: 110m
        exp_samples: [{value: 1}]
      - {expr: 'ALERTS{alertname="CarsVanished"}', eval_time: 116m}
