apiVersion: v1
kind: ServiceAccount
metadata:
  name: steadydisk-controller
  namespace: steadydisk
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: steadydisk-controller
rules:
  - apiGroups: [""]
    resources: [nodes, pods]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [persistentvolumes]
    verbs: [get, list, watch, create, patch, delete]
  - apiGroups: [""]
    resources: [persistentvolumeclaims, persistentvolumeclaims/status]
    verbs: [get, list, watch, update, patch]
  - apiGroups: [""]
    resources: [events]
    verbs: [list, watch, create, update, patch]
  - apiGroups: [storage.k8s.io]
    resources: [csinodes, storageclasses]
    verbs: [get, list, watch]
  - apiGroups: [storage.k8s.io]
    resources: [volumeattachments, volumeattachments/status]
    verbs: [get, list, watch, patch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotclasses, volumesnapshots]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: steadydisk-controller
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: steadydisk-controller}
subjects: [{kind: ServiceAccount, name: steadydisk-controller, namespace: steadydisk}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: steadydisk-leases
  namespace: steadydisk
rules:
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [get, list, watch, create, update]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: steadydisk-leases
  namespace: steadydisk
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: steadydisk-leases}
subjects: [{kind: ServiceAccount, name: steadydisk-controller, namespace: steadydisk}]
---
# The second replica detaches the volumes of the first one's node, if that dies.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: steadydisk-controller
  namespace: steadydisk
spec:
  replicas: 2
  selector:
    matchLabels: {app: steadydisk-controller}
  template:
    metadata:
      labels: {app: steadydisk-controller}
    spec:
      serviceAccountName: steadydisk-controller
      priorityClassName: system-cluster-critical
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: steadydisk-controller}
      containers:
        - name: plugin
          image: localhost/steadydisk:latest
          imagePullPolicy: IfNotPresent
          args:
            - csi
            - --endpoint=unix:///csi/csi.sock
            - --managers=$(MANAGERS)
            - --tls-directory=/credential
          env:
            - name: MANAGERS
              valueFrom:
                configMapKeyRef: {name: steadydisk, key: managers}
          # The runtimes' default profiles forbid io_uring.
          securityContext: {seccompProfile: {type: Unconfined}}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: credential, mountPath: /credential, readOnly: true}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: &sidecar-arguments
            - --csi-address=/csi/csi.sock
            - --leader-election
            - --timeout=60s
          volumeMounts: &sidecar-mounts
            - {name: socket, mountPath: /csi}
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.8.0
          args: *sidecar-arguments
          volumeMounts: *sidecar-mounts
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.13.1
          args: *sidecar-arguments
          volumeMounts: *sidecar-mounts
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
          args: *sidecar-arguments
          volumeMounts: *sidecar-mounts
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: credential, secret: {secretName: steadydisk, defaultMode: 0400}}
