# A refused revert of two volumes reverted one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `snapshot revert data@monday log@monday` failed because a node of `log` was full, but reverted `data`. In the
same way, `--abort` failed for a volume whose revert had ended, and still aborted the others.

**Cause.** Both conditions were checked only by each volume's task, and not when the request was planned.

**Fix.** The plan checks the space. An abort omits the volumes whose revert has ended, and fails only if that leaves none. Refusing
it as a whole would make a stalled group revert harder to stop.

**Test.** `unfinished_operation_test.cc`.

**Cost and limits.** None. A node that fills between two tasks of one request still fails only the later one, which the error names.
