# A new leader revived a deleted record

**Found by** an independent tester (a model), with Debian's etcd 3.4.

**Symptom.** A schedule was deleted, and etcd was compacted at exactly that revision before a standby's watch had read it. After a
failover, the schedule existed again.

**Cause.** etcd before 3.4.34 and 3.5.16 then delivers that revision's puts without its deletions (etcd-io/etcd#18089). The mirror took
the next sequence number in the leader key as proof of the whole transaction.

| Option | Verdict |
| --- | --- |
| Start the watch one revision earlier | Covers only the start. A watch that has fallen behind also reads the history. |
| Require a newer etcd | Debian 12 has none. |
| A digest of all records in the leader key | A leader of 0.2.1 writes none, and the leader would have to keep each record's hash. |
| Read the catalog again at each takeover | That time is what the mirror saves. |
| Compare the number of records before each takeover | Chosen. |

A compaction keeps the last put of each existing key, and the sequence numbers show that no revision was skipped. So the mirror has every
stored record with its stored value, and an equal count proves that it has no other. Every range response has the count. The
manager asks for it once the leader is silent, or after its own election, and writes no record before the answer. A leader that resumes
changes the leader key, which discards the preparation. After a mismatch, the mirror reads the catalog again.

**Other writers.** The sequence numbers covered only the managers' transactions, so a standby could lead without an operator's edit, such as the repair of a record.
The watch now covers every key, and etcd's own revisions, which are consecutive, replace the sequence numbers. The verification also waits until the mirror has
the revision of the count, because no later update reveals a skipped last revision. A narrower watch would see a gap at each write of a manager's own
record. A range comparison of `mod_revision` makes etcd read every value. `StandbyEditTest` fails in both cases without this. An edit that is concurrent with
the takeover is like one beside a running leader, which does not read the catalog again.

**Tests.** `StandbyTest.NeverLeadsWithARecordWhoseDeletionItsWatchOmitted` fails without the fix. The simulated etcd now has the defect at every compaction.

**Cost.** One range request for each takeover, in which etcd counts the keys. It was not timed on a large catalog.
