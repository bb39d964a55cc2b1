# A power loss just after `upgrade finalize` made a gateway refuse every new plain name

Found by `test_stored_cluster_opens_whole`, which failed in 3 of about 35 runs on a saturated machine.

**Symptom.** The test finalizes with `--forget-clients`, and kills every process. Afterwards the gateway refused the plain name of a
new volume's snapshot.

**Cause.** The command returned once the catalog had the new version. A gateway that had not yet stored its first export marks
then registered with a new leader without any, which looks like a lost state file. My first guess, a second copy of the stored cluster
on the same address, was wrong: it also failed in a private network namespace.

**Fix.** The command waits until the running gateways have stored the change, as an attach does.

**Test.** `UpgradeScenarioTest.PowerLossJustAfterTheRiseRefusesNoPlainName` fails without it.

**Cost.** The command takes one save of each state file longer. If it is interrupted, or a gateway exceeds `gateway_timeout`, the refusal
can still happen, and `gateway forget-clients` ends it.

**Failed attempt for that case.** The leader trusted a gateway that has a state file without marks, if the catalog had sent it none but those of the rise.
`GatewayThatIsPausedThroughTheRiseRefusesNoPlainName`, an expected failure, then passed. But etcd from just after the rise and a state file from before it give the leader
the same input, although exports have ended since. `StateFileFromBeforeTheRiseAdmitsNoFormerClientAfterAnEtcdRestore` showed that their plain names were then admitted, so a former client
could replace newer data. The change was reverted.
