# A restarted gateway refused a guest that migrated back

**Found by** an independent tester (a model) of guests.

**How it showed.** A gateway restarted under a libvirt guest, which later left and returned. Its plain path was refused until `--forget-clients`.

**Cause.** A gateway stores nothing about the clients of plain names, so after a restart any client may have used them.

**Fix.** While a guest is its plain name's only possible client, its inflight region holds the random id of the gateway's process. The gateway zeroes that before it answers
another client. The id is also in a file of the data directory, which each process replaces. A region with the previous process's id proves that the name had no other client.
Saving each admission in the state file instead would delay every connection, and trust a file that can be outdated.

**Test.** `test_plain_path_admits_a_guest_that_migrates_back_to_a_restarted_gateway` and
`test_guest_keeps_its_plain_name_clean_across_restarts_only_as_the_sole_client`.

**Cost and limits.** It needs cluster version 5, because a process of release 0.3.0 would leave no trace. The name stays unclean for an NBD client, and for a guest that has
not started its disk under one of the processes. A first version kept the file among the vhost-user sockets, and so missed a process that served only NBD.

## After a failed reload

**Found by** a reader (a model) of this fix. The case `failed_reload` of the second test confirmed it.

**Cause.** A successor replaces the file as soon as it has the offer. If it then failed, the file and the regions had different ids, so the next restart made the names unclean.

**Fix.** The predecessor writes its id again once the successor has exited. That is safe only if the successor has served no volume whose region has this id, so the
predecessor zeroes a region's id before it transfers the connection. It writes nothing after a refusal that precedes the offer, whose cause can be a hung disk.

**Limits.** The names stay unclean if both processes die, or if the reload fails after a transfer. Those are the expected failures of
`test_plain_name_of_a_sole_guest_stays_clean_after_a_killed_reload`. In both, the successor may have served another client.

The file was at first readable by all, which a test of permissions found. The next version replaced it durably, and an independent tester (a model) showed that a failed reload
then stalled writes for 0.9 s on a slow system disk. It is now private and not synchronized.
`test_failed_reload_delays_no_write_while_fsync_hangs` makes the gateway's `fsync` hang, and fails with the durable version.

Another tester (a model) then froze the data directory's file system after the offer. The write still ran on the event loop, so every volume stalled in its `open`. It now has a thread of its own.
The next offer waits for it, and is refused after 5 s, because a delayed write could replace a newer successor's stamp. A crash before the write leaves the names unclean.
`test_failed_reload_delays_no_write_while_the_stamp_file_hangs` covers the write and the refusal.

An independent reader (a model) saw that the log's `reload: failed` could then precede the write, and that the `failed_reload` case had been changed to wait for the stamp. That message now waits for
the write, for up to 1 s, while the gateway serves. The case has its earlier form again. `test_failed_reload_is_logged_only_after_the_stamp_write_or_a_timeout` failed without the delay.
The command's result does not wait, because it comes from the successor, which has exited before the write begins.
