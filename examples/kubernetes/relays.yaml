# Three relays in one cluster, for sites 0 to 2. docs/containers.md has the steps, and says what was not tried.
# Put in your own image, and the addresses of your city file.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: relay
spec:
  serviceName: relay
  replicas: 3
  podManagementPolicy: Parallel  # a new relay is ready only once it has reached the others
  selector:
    matchLabels: {app: sidelink-relay}
  template:
    metadata:
      labels: {app: sidelink-relay}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:  # two relays on one machine could lose their disks together
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: sidelink-relay}
      containers:
        - name: relay
          image: registry.example/sidelink
          args: [relay]
          env:
            - name: SIDELINK_SITE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - {name: SIDELINK_CITY, value: /etc/sidelink/city.toml}
            - {name: SIDELINK_LISTEN, value: "0.0.0.0:7400"}
            - {name: SIDELINK_QUERY_LISTEN, value: "0.0.0.0:7400"}
            - {name: SIDELINK_HTTP, value: "0.0.0.0:9740"}
          ports:
            - {name: cars, containerPort: 7400, protocol: UDP}
            - {name: queries, containerPort: 7400, protocol: TCP}
            - {name: http, containerPort: 9740}
          startupProbe:  # the first start after an upgrade may convert the ledger's files
            httpGet: {path: /health, port: http}
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /health, port: http}
          readinessProbe:
            httpGet: {path: /ready, port: http}
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/sidelink, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: files
          secret: {secretName: sidelink-relays, defaultMode: 0440}  # a key that all may read is refused
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: relay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: sidelink-relay}
---
apiVersion: v1
kind: Service
metadata:
  name: relay-0
spec:
  type: LoadBalancer
  loadBalancerIP: 192.0.2.10
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: relay-0}
  ports:
    - {name: cars, port: 7400, protocol: UDP}
    - {name: queries, port: 7400, protocol: TCP}
---
apiVersion: v1
kind: Service
metadata:
  name: relay-1
spec:
  type: LoadBalancer
  loadBalancerIP: 192.0.2.11
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: relay-1}
  ports:
    - {name: cars, port: 7400, protocol: UDP}
    - {name: queries, port: 7400, protocol: TCP}
---
apiVersion: v1
kind: Service
metadata:
  name: relay-2
spec:
  type: LoadBalancer
  loadBalancerIP: 192.0.2.12
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: relay-2}
  ports:
    - {name: cars, port: 7400, protocol: UDP}
    - {name: queries, port: 7400, protocol: TCP}
