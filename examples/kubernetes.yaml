# A job that outlives its pods. Every pod runs the same command, and one that comes late joins the running job.
# It has been tried only in an imitation of Kubernetes. docs/clusters.md explains.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: water
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests:
      storage: 10Gi
---
apiVersion: batch/v1
kind: Job
metadata:
  name: water
spec:
  parallelism: 4
  backoffLimit: 20
  podFailurePolicy:
    rules: # A pod that is taken away is replaced, and counts as no failure.
      - action: Ignore
        onPodConditions: [{ type: DisruptionTarget }]
  template:
    metadata:
      labels:
        app: water
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: 120 # To move the pod's memory to the others.
      securityContext:
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 2000 # A group that the image does not know.
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity: # Two copies on one host would be lost together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: water
      containers:
        - name: ferry
          image: example.org/water:1 # Yours, with ferry and a program that admits newcomers and writes `result`.
          workingDir: /shared
          env:
            - { name: HOME, value: /shared } # The pods meet there.
          command: [sh, -c]
          args:
            - test -e result || exec ferry run --job water --machines 3..4 --ranks-per-node 2 --survive -- water
          resources:
            limits: { cpu: 4, memory: 8Gi }
          volumeMounts:
            - { name: shared, mountPath: /shared }
      volumes:
        - name: shared
          persistentVolumeClaim:
            claimName: water
