# The console, for the relays of relays.yaml. docs/containers.md has the steps.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: console
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: sidelink-console}
  template:
    metadata:
      labels: {app: sidelink-console}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: console
          image: registry.example/sidelink
          # It listens on the pod's loopback, for `kubectl port-forward deployment/console 9750`.
          args: [console, --city=/etc/sidelink/city.toml, --identity=/etc/sidelink/reader-1.key]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/sidelink, readOnly: true}
            - {name: seen, mountPath: /var/lib/sidelink/archive}  # for stamps-seen
            - {name: tmp, mountPath: /tmp}  # for large bills
      volumes:
        - name: files
          secret: {secretName: sidelink-console, defaultMode: 0440}
        - name: seen
          persistentVolumeClaim: {claimName: console}
        - name: tmp
          emptyDir: {}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: console
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
