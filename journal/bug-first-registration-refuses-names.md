# A failover during its first registration made a gateway refuse every plain name

**Found by** an independent tester (a model) that followed earlier leads.

**How it showed.** After a pause of etcd, a new gateway refused the plain name of each attachment until `gateway
forget-clients`.

**Cause.** The first leader stored the registration, and never answered. The next saw a known gateway without export marks,
which looks like a lost state file.

**Fix.** The gateway's record has the session id of its first process, which cannot have lost anything. Trusting any gateway
whose marks are still the initial ones would need no field, but would be wrong after etcd has been set back.

**Test.** `test_new_gateway_admits_plain_names_after_an_etcd_pause`.

**Cost and limits.** The refusal remains if that process also restarts before any reply (`FirstRegistrationTest`, an expected failure), or if a manager of release 0.3.0
handles either registration.
