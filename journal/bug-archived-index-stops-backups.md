# An archived index object failed every backup of its volume

**Found by** an independent tester (a model) of backups.

**How it showed.** Even `--full` failed with InvalidObjectState.

**Cause.** That reply has status 403, and counted as a denial.

**Fix.** It counts as damage of that object, which no index lets fail a job.

**Tests.** `test_archived_objects_stop_no_backup`.

**Cost.** A backup whose archived pack a job has tried to read stays uncounted after the pack is restored.
