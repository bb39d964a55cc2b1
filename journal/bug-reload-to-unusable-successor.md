# A reload accepted a successor that could not serve

**Found by** an independent tester (a model) that followed earlier leads.

**How it showed.** With a foreign credential or none, the reload succeeded and all I/O stalled. With `vhost_user_directory`
removed, it succeeded, and the next restart moved the guests' sockets.

**Cause.** The successor took a suspect node for a finished connection attempt, and compared only an explicit directory.

**Fix.** It fails unless some node has answered it within 5 s, and compares the directory that a restart would use. Neither
check needs anything from the predecessor.

**Test.** `test_reload_refuses_a_successor_that_no_node_accepts` and `test_reload_refuses_a_removed_vhost_user_directory`.

**Cost and limits.** A gateway cannot be reloaded while it reaches no node. One without volumes connects to every node for this
check.
