# One pool of workers, with a pod on each node that has the label winnow/pool=$POOL. A certificate
# takes three pools, such as one in each zone:
#
#   kubectl create configmap winnow --from-literal=url="$WINNOW_URL" --from-file=config/authority.pem
#   for POOL in a b c; do
#     winnow token make pool-$POOL --right join |
#       kubectl create secret generic winnow-pool-$POOL --from-file=token=/dev/stdin
#     POOL=$POOL envsubst < pool.yml | kubectl apply -f -
#   done
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: winnow-workers-$POOL
spec:
  serviceName: winnow-workers
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: winnow-workers, pool: "$POOL"}
  template:
    metadata:
      labels: {app: winnow-workers, pool: "$POOL"}
    spec:
      nodeSelector: {winnow/pool: "$POOL"}
      # A pod pins a worker to each core that it sees, so it needs a node to itself.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: winnow-workers}
      automountServiceAccountToken: false
      enableServiceLinks: false
      hostUsers: false
      securityContext: {fsGroup: 1000}  # so that the image's user may write to the volume
      # A pod stays this long only if it holds a failing trace while the farm is out of reach.
      terminationGracePeriodSeconds: 630
      containers:
        - name: workers
          image: winnow  # built from deploy/container
          args: [worker, --each-core, --ephemeral, --dir, /var/lib/winnow/workers]
          env:
            - name: WINNOW_URL
              valueFrom: {configMapKeyRef: {name: winnow, key: url}}
            - name: WINNOW_CA_FILE
              value: /etc/winnow/authority.pem
            - name: WINNOW_JOIN_TOKEN
              valueFrom: {secretKeyRef: {name: winnow-pool-$POOL, key: token}}
          # There is no limit on CPU, since throttling would disturb the replays.
          resources:
            requests: {cpu: "14", memory: 28Gi}
          # Each controller gets a sandbox, which has namespaces and a /proc of its own.
          securityContext:
            procMount: Unmasked
            seccompProfile: {type: Unconfined}
            appArmorProfile: {type: Unconfined}
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: farm, mountPath: /etc/winnow}
            - {name: work, mountPath: /var/lib/winnow}
      volumes:
        - {name: farm, configMap: {name: winnow}}
  # The volume outlasts its pod, so the next pod of that name hands in any failing trace that is left.
  volumeClaimTemplates:
    - metadata: {name: work}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
# An adapter, such as prometheus-adapter, must serve max(winnow_wanted_workers) under this name.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: winnow-workers-$POOL
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: winnow-workers-$POOL}
  minReplicas: 1
  maxReplicas: 20  # a night takes all that it can get
  metrics:
    - type: External
      external:
        metric: {name: winnow_wanted_workers}
        target: {type: AverageValue, averageValue: "48"}  # 16 cores a node, times three pools
