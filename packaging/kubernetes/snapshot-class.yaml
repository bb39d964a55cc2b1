# It needs the snapshot CRDs and the snapshot controller of Kubernetes.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: steadydisk
driver: steadydisk
deletionPolicy: Delete
