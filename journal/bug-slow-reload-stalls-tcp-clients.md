# One slow volume kept a reloading gateway's TCP clients disconnected

**Found by** an independent tester (a model) of the clients.

**How it showed.** A backup reader left a reply unread during a reload. The writes of another volume's TCP client paused for 5 s.

**Cause.** TCP connections cannot move, and the listener is closed until the reload ends. The healthy consistency groups moved first.

**Fix.** The first drain of a consistency group with a TCP client is only a trial. If it ends within 1 s, the group resumes, and moves after all others.
Sorting alone would not help if the slow group has a TCP client too.

**Test.** `test_tcp_client_is_served_while_another_volume_delays_a_reload`.

**Cost and limits.** Such a group pauses twice. Its clients still wait for a group that becomes slow after its trial, and for the unread replies of an ended
export, whose connections must move last. New connections wait for the whole reload.
