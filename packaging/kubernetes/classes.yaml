apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: steadydisk
provisioner: steadydisk
allowVolumeExpansion: true
parameters:
  csi.storage.k8s.io/fstype: ext4
---
# For ReadWriteMany block volumes of virtual machines. A volume still has one writer: the first
# write on a second node takes it from the first node.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: steadydisk-vm
provisioner: steadydisk
allowVolumeExpansion: true
parameters:
  vmMigration: "true"
