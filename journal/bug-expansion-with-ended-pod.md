# A block volume could not be expanded after a second pod had ended

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** NodeExpandVolume failed with NOT_FOUND, and kubelet marked the resize as infeasible.

**Cause.** kubelet passes the path of the last pod that mapped the volume. The driver did not declare `staging_target_path`.

**Fix.** It accepts a volume that is mounted at either path.

**Test.** `test_file_system_with_an_error_is_read_only_for_a_reader_and_then_expanded`.

**Cost and limits.** None.
