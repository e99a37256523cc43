rule_files: [../alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a scrape that finds no leader does not restart a long wait
    interval: 1m
    input_series:
      - series: epochrelay_zone_holds{zone="F1"}
        values: 1x400 stale 1x400
    promql_expr_test:
      - expr: count(ALERTS{alertname="EpochrelayHoldForgotten", alertstate="firing"})
        eval_time: 13h
        exp_samples: [{labels: "{}", value: 1}]
