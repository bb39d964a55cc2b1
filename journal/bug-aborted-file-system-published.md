# An aborted file system was published to a new pod

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** The cluster was full for a moment, and ext4 aborted its journal. The next pod on that node started,
and each of its writes failed.

**Cause.** The driver read only the mount's own flags, which an abort does not change.

**Fix.** A repeated staging and a new writable publication first create an unnamed file, and fail with
FAILED_PRECONDITION after `EROFS` or `EIO`. A read-only publication still succeeds.

**Test.** `test_aborted_file_system_is_not_published_to_a_new_pod`.

**Cost and limits.** These calls can wait for the cluster. All pods of the volume must stop before it is repaired.
