# Every coordinator reports on the whole farm, so the rules take the most hopeful view. One
# coordinator that is cut off then raises only its own alert.
groups:
  - name: winnow
    rules:
      - alert: WinnowRefusesWork
        expr: max(winnow_accepting) == 0 or absent(winnow_accepting)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The farm takes no traces or campaigns. `winnow stores` says why.

      - alert: WinnowHasNoStoreToSpare
        expr: count(max by (store) (winnow_store_serving{store=~"store[1-6]"}) == 0) >= 2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Two of the ledger's stores are away. Writes stop for as long as a third is.

      - alert: WinnowStoreDown
        expr: max by (store) (winnow_store_serving) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.store }} does not serve."

      - alert: WinnowStoreFillingUp
        expr: >
          max by (store) (predict_linear(winnow_store_free_bytes[2h], 12 * 3600)) < 2 * 2^30
          and max by (store) (min_over_time(winnow_store_serving[2h])) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.store }} will be full within 12 hours. Set a retention, or add a store."

      - alert: WinnowCoordinatorDown
        expr: up{job="winnow"} == 0 or on (instance) min by (instance) (winnow_accepting) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The coordinator at {{ $labels.instance }} is down, or cut off from the stores."

      - alert: WinnowCertificateExpires
        expr: max by (node) (winnow_certificate_expiry_seconds) - time() < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days. Renew it, and restart that node."

      - alert: WinnowWorkersMissing
        expr: count by (host) (max by (host, worker) (winnow_worker_present) == 0)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} workers are missing on {{ $labels.host }}."

      - alert: WinnowHasNoWorkers
        expr: max(winnow_waiting_tasks) > 0 and max(sum by (instance) (winnow_workers)) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Tasks are waiting, and there is no worker.

      - alert: WinnowIsShortOfMachines
        expr: min(winnow_short_of_machines) == 1 and max(winnow_waiting_tasks) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Jobs stand still, since fewer than three machines have workers.

      - alert: WinnowVersionsMixed
        expr: count(count by (version) (winnow_worker_present == 1)) > 1
        for: 6h
        labels: { severity: info }
        annotations:
          summary: An upgrade was not finished. `winnow workers` shows who runs what.

      - alert: WinnowReplaysInconclusive
        expr: >
          sum(rate(winnow_replays_total{outcome="inconclusive"}[30m]))
          / sum(rate(winnow_replays_total[30m])) > 0.2
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: A fifth of the replays prove nothing. The workers' machines are probably overloaded.
