# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one coordinator that is cut off raises only its own alert
    interval: 1m
    input_series:
      - { series: 'winnow_accepting{instance="c1"}', values: '0x30' }
      - { series: 'winnow_accepting{instance="c2"}', values: '1x30' }
      - { series: 'winnow_store_serving{instance="c1", store="store1"}', values: '0x30' }
      - { series: 'winnow_store_serving{instance="c2", store="store1"}', values: '1x30' }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="WinnowCoordinatorDown"}', value: 1 }]

  - name: two stores and a machine of workers are lost, and then every coordinator
    interval: 1m
    input_series:
      - { series: 'winnow_accepting{instance="c1"}', values: '1x20 stale' }
      - { series: 'winnow_store_serving{instance="c1", store="store1"}', values: '0x20 stale' }
      - { series: 'winnow_store_serving{instance="c1", store="store6"}', values: '0x20 stale' }
      - { series: 'winnow_worker_present{worker="w1-0", host="w1"}', values: '0x20 stale' }
      - { series: 'winnow_worker_present{worker="w1-1", host="w1"}', values: '0x20 stale' }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="WinnowHasNoStoreToSpare"}', value: 1 }
          - { labels: '{alertname="WinnowStoreDown"}', value: 2 }
          - { labels: '{alertname="WinnowWorkersMissing"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="WinnowRefusesWork"}', value: 1 }]

  - name: of two certificates, one expires in 29 days and the other in 31
    interval: 1m
    input_series:
      - { series: 'winnow_accepting{instance="c1"}', values: '1x30' }
      - { series: 'winnow_certificate_expiry_seconds{instance="c1", node="store1"}', values: '2505600x30' }
      - { series: 'winnow_certificate_expiry_seconds{instance="c1", node="store2"}', values: '2678400x30' }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="WinnowCertificateExpires", node="store1"}', value: 1 }]
