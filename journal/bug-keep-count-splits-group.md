# A keep count split a consistency group's last restorable backup

**Found by** an independent tester (a model) of the earlier fix for keep counts of groups.

**How it showed.** One member of a group's newest backup had lost a pack, or was corrupt and had been removed with `prune --id`.
`prune --keep 1` then left each volume a backup of another snapshot.

**Cause.** Only the catalog's record of damage told a volume's prune about the other members. That record needs a job that finds the
damage, and ends when the damaged backup is pruned.

**Fix.** A keep count above zero never removes the newest counted backup whose other members are all complete in the repository.

**Rejected.** Not counting any backup with a missing member: once a departed volume's backups are pruned, none of the others would expire.
The chosen rule keeps at most one more backup, and usually checks one cut.

**Test.** `AttemptTest.KeepCountRetainsTheNewestRestorableCut`.

**Cost.** A job that has a group's backup to remove reads one more commit, and a listing and a manifest for each other member. A manual
prune has a job for each volume, so its requests grow with the square of the group's size. An I/O error on such a manifest fails the
other members' prunes too, until `prune --id` removes that backup.
