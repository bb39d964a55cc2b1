apiVersion: v1
kind: Namespace
metadata:
  name: steadydisk
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: steadydisk
spec:
  attachRequired: true
  fsGroupPolicy: File
---
# It runs on the nodes that have a gateway, and needs no credential.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: steadydisk-node
  namespace: steadydisk
spec:
  selector:
    matchLabels: {app: steadydisk-node}
  template:
    metadata:
      labels: {app: steadydisk-node}
    spec:
      nodeSelector: {steadydisk/gateway: "true"}
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      automountServiceAccountToken: false
      # The NBD driver answers only there. It also gives the pod the gateway's default name.
      hostNetwork: true
      containers:
        - name: plugin
          image: localhost/steadydisk:latest
          imagePullPolicy: IfNotPresent
          args:
            - csi
            - --endpoint=unix:///var/lib/kubelet/plugins/steadydisk.sock
            - --registration-socket=/var/lib/kubelet/plugins_registry/steadydisk.sock
            - --nbd-socket=/run/steadydisk/nbd.sock
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: gateway, mountPath: /run/steadydisk}
      volumes:
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: gateway, hostPath: {path: /run/steadydisk, type: Directory}}
