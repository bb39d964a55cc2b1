# A reload's successor on a hung disk suspends the gateway (open)

**Found by** an independent tester (a model) of clients.

**How it shows.** The data directory's file system is frozen just after the offer. The gateway is `down`, and new clients wait until the disk returns. A connected client's longest write took 5 ms.

**Cause.** The successor blocks in a system call, which `SIGKILL` does not end. The predecessor resumes its control connection and its listeners only after that exit.

**Why it stays.** That wait keeps a successor's blocked write from landing on a newer file of the predecessor. To resume earlier, each file that a successor can write would have to tolerate that. This was not attempted.

**Test.** `test_gateway_accepts_clients_while_its_killed_successor_cannot_exit` is an expected failure. It withholds the successor's close instead of freezing a file system.
