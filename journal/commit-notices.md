# The packets of a request on idle connections

## Problem

A host in a cluster of 402 carried a third of the IOPS of one in a cluster of 12. There, nearly every
write meets an idle group and an idle connection. The protocol needs 4 packets for a read and 6 for a
write, and nobody had counted the rest.

## Method

48 nodes on `fiora`, 8 gateways and 1,440 disks of one group, with TLS, in their own network namespace.
At 2,400 IOPS a node and a gateway's connection have the rates of `bench fleet`. The counts are the
kernel's, from `/proc/net/snmp` and `ss -ti`. The cluster had 14 cores of a busy Zen 5 VM, where a write
took 1.2 ms. Each figure is one run of 8 to 12 s; repeated runs differed by up to 1.3 segments.

| TCP segments for each request | `ca3760f` | Piggybacked notices alone | `9d12d13` |
| --- | --- | --- | --- |
| 2,400 IOPS, half writes | 11.8, 12.1 | 9.5, 9.6 | 9.9 |
| The nodes' CPU time for each, us | 1,118, 1,071 | 819, 808 | 776 |
| 1,200 writes a second | 18.8 | | 13.7, 12.7 |
| 1,200 reads a second | 10.6 | | 8.8, 10.1 |
| No load, segments a second | 4,670 | | 2,490, 2,520 |

`9d12d13` also has the spare member and other probes in the gateway. Most of that CPU time is wake-ups.

## Commit notices

A backup applies an entry when it learns that it has committed. After a write to an idle group, the
primary sent each backup a notice within 20 ms, and repeated it until the backup confirmed it. With the
TCP acknowledgement that was three packets for each backup.

| Option | Assessment |
| --- | --- |
| No notice for writes | Each group's last writes would stay in its backups' memory, and their old blocks on the device, without limit. Not built. |
| A longer delay | Under Zipf's law, a third of the fleet's writes go to disks that are written less than once a second. They would still pay. Not built. |
| Piggyback the notice and its confirmation | A notice that leaves alone then costs four packets. Not built. |
| **Piggyback the notice, with no confirmation** (`6de1977`) | Chosen. |

TCP loses a notice only with its connection, and a backup that restarts resets its primary's stream
anyway. So the sender keeps each member's last notice for 60 s, and repeats those after a lost connection.
No message format and no rule of commits or elections changed, so the Spin model did not either. A notice is
never needed for safety: a read carries its own watermark.

A notice waits 8 s divided by its number of blocks. That bounds the memory and the unfreed space that it
holds, with no threshold by size. It leaves at once for a control entry, or if the backup is short of space.

A hazard found on paper: a queued notice that follows a rewind would switch the backup to the old
`stream_id`, and the primary would ignore its next acknowledgement. Each later request therefore removes it.

The price is that a backup's used space can be 8 s out of date, and that an entry stays in its log's tail
for as long. In the storm, whose connections are busy, the count fell only from about 5.9 to 5.8.

## Keep-alive probes

Both ends probed every connection after 10 s of silence. A node has four connections for each peer, and
the two for rebuilds are nearly always silent. The idle cluster sent 1,190 probes a second, and as many
answers. A node now probes after 4 minutes, which left 50, in a run too short for the nodes' own. Gateways
keep 10 s, so that a vanished NBD client is noticed as before.

## What is left

One run at `9d12d13`, less the idle cluster's rates:

| Segments | Write | Read |
| --- | --- | --- |
| The protocol | 6 | 4 |
| Other data between nodes: notices, hedges and further probes | under 0.1 | 0.2 |
| The gateway's pings, and their replies | 1.1 | 1.3 |
| Pure TCP acknowledgements | 3.1 | 2.2 |
| The idle cluster's heartbeats and probes, at 25 requests a second for each node | 2.1 | 2.1 |

**The target of 5.2 segments in `fleet` is missed, and TCP cannot meet it at that load.** The last reply of
an exchange is acknowledged by a packet of its own, unless another request follows within 40 ms. A request
has 2.5 exchanges, so the floor on idle connections is 7.5. Heartbeats and probes add 1.0 at the scenario's
50 requests a second for each node, and 0.01 at a real host's 5,000. The full scenario was not run.

| Idea | Result |
| --- | --- |
| `TCP_QUICKACK=0` before each send on an idle connection, so that the reply's acknowledgement is always delayed | 9.6 to 8.8 segments, but 3.4 times as many timer expirations, the same CPU time (808 and 805 us), and a write p99 of 4.0 ms against 3.3. Dropped. |
| A read in three packets: the confirming voter forwards it to the one with the data | Not built. It adds a hop to every read, and three one-way messages need three acknowledgements, so it saves nothing on idle connections. |
| Reads without a confirmation | A new attachment would have to fence all three voters, or wait for a lease. The first fails with the host, and the second needs clocks. |
| Datagrams | Not built. They would remove the acknowledgements, but need retransmission and congestion control in user space, and lose segmentation offload. |
