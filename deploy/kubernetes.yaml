# Three members that hold the log, and any number of token workers. README.md beside this file creates the secrets.
---
apiVersion: v1
kind: Service
metadata:
  name: fleetcheck
spec:
  clusterIP: None
  # A member becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector:
    app: fleetcheck-member
  ports:
    - name: cluster
      port: 7400
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fleetcheck
spec:
  serviceName: fleetcheck
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: fleetcheck-member
  template:
    metadata:
      labels:
        app: fleetcheck-member
    spec:
      securityContext:
        fsGroup: 10001
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: fleetcheck-member
      containers:
        - name: member
          image: fleetcheck:0.4.0
          args:
            - coordinator
            - --cluster=/etc/fleetcheck/cluster.toml
            - --node=$(POD_NAME).fleetcheck
            - --listen=0.0.0.0:7400
            - --health=0.0.0.0:7481
            - --data-dir=/var/lib/fleetcheck
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7481}
          readinessProbe:
            httpGet: {path: /readyz, port: 7481}
            periodSeconds: 2
          volumeMounts:
            - {name: credentials, mountPath: /etc/fleetcheck, readOnly: true}
            - {name: log, mountPath: /var/lib/fleetcheck}
      volumes:
        - name: credentials
          secret: {secretName: fleetcheck-members}
  volumeClaimTemplates:
    - metadata:
        name: log
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fleetcheck
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: fleetcheck-member
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: fleetcheck-worker
spec:
  replicas: 4
  selector:
    matchLabels:
      app: fleetcheck-worker
  template:
    metadata:
      labels:
        app: fleetcheck-worker
    spec:
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: fleetcheck:0.4.0
          args:
            - worker
            - --token-file=/etc/fleetcheck/worker.token
            - --listen=0.0.0.0:7400
            - --health=0.0.0.0:7481
            - --data-dir=/var/lib/fleetcheck
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {cpu: "4", memory: 16Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7481}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /readyz, port: 7481}
            timeoutSeconds: 10
          volumeMounts:
            - {name: token, mountPath: /etc/fleetcheck, readOnly: true}
            - {name: states, mountPath: /var/lib/fleetcheck}
      volumes:
        - name: token
          secret: {secretName: fleetcheck-token}
        - name: states
          emptyDir: {}
