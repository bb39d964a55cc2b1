# `status` was degraded, and no alert fired

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A catalog restore lost a standby, which then followed nothing. `status` said so, but Prometheus had no
pending or firing alert. A manager without the current wrapping key had none either.

**Cause.** Each rule tested the metric of one cause, and these causes have no metric. No rule used `steadydisk_health`.

**Fix.** `SteadydiskUnhealthy` fires when `health` has not been `ok` for an hour, so a cause needs no rule of its own.

**Rejected.** A metric for each cause needs new fields, and the next cause would be forgotten again. A shorter duration
would fire for each ordinary rebuild, which `SteadydiskDegradedTooLong` allows an hour. Excluding degraded groups from a
shorter rule would let each brief catch-up restart its timer.

**Test.** `test_lasting_health_problem_without_its_own_metric_fires_an_alert`.

**Cost and limits.** A fault that lasts an hour fires this alert beside its own. A lost standby alerts after that hour, and
not after its `--max-lag`, which the restore has lost with its record.
