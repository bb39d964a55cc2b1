# The test of unread replies depended on a slow machine

**Found by** `test_node_stays_within_its_memory_budget_and_serves_other_clients`, which now and then never saw
1,000 device reads.

**Cause.** The test was wrong. A node's buffers and sockets hold about 950 replies of 128 KiB, and it then refuses reads
until it has closed a stalled connection, which takes at least two samples of 100 ms. The count passed 1,000 only if
one of the ten clients arrived after that. On a fast machine all ten had been refused by then.

Load was the first guess, and hides the failure: 64 runs on a loaded machine all counted over 1,100 reads. With a raised
scheduling priority, 7 of 24 stopped at 952 to 956.

**Fix.** After the ten clients, the test adds more until the count passes 1,000. Its limits are unchanged, and it now
always shows that the node serves reads again.

**Cost.** None; the product is unchanged.
