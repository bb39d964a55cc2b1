# Several loops in a gateway

**Problem.** A gateway's main thread took 6 to 7 us for each request, even with [network threads](gateway-threads.md). That limited one disk, and the
whole gateway, to about 148,000 IOPS. The targets are 400,000 reads and 265,000 mixed requests on one disk, and one core for a lightly loaded gateway.

## The boundary

| A request loop owns | Helps one disk | Crosses threads | Limit |
| --- | --- | --- | --- |
| A consistency group, with its connections | No | Attachments, handles, plain names, the reload | A loop for each disk |
| Groups, and a `RequestQueue` for them | Yes | Snapshot clock, fences, limits, windows, cancellation, split requests | The loops that parse requests |
| **Groups' commit streams and reads** | Yes | Watermarks, which travel with each operation | The control loop |
| Connections (the network threads) | Yes | Nothing | 148,000 |

The plan was the first row, and then the second. Only the third was built. In the [first profile](gateway-threads.md#profile), NBD parsing and the request queue were 7% of a request, and what
lies below `GroupWrite` was over half. And everything that the second row must make asynchronous lies above that line: the order of overlapping writes, sequence numbers, the snapshot stamp,
the cancellation of a closed connection's writes, limits and fences. So none of those changed, and a reload transfers the same state as before, to any loop count and to or from 0.4.0.

## Rules

`model/gateway_loops.pml` checks the first two, and they were read independently.

- **The control loop's `GroupClient` is the authority.** An operation carries its attachment and watermarks, and its result raises them before the request completes. A read therefore needs no handover.
- **A group's pending mutations are in one commit stream.** To move, new ones are held until the old stream is empty. They would have waited for those anyway, since they commit in order.
- **A stalled loop's mutations are not repeated elsewhere.** Its stream may have replaced one with an empty mutation after `kNoSpace`. Another stream would take the reply to its duplicate for a success, and lose the write.
  The network threads could leave a stalled thread after 3.5 ms, so this is a loss. New operations avoid a loop that has not taken a batch for 2 ms.
- **Cancelling a session's operations is asynchronous.** That is more than a delayed packet, since the old stream builds new requests with newer watermarks. It is safe because they name the old attachment,
  and `GroupClient` asserts that it sequences nothing before its next fence has committed.
- **A request loop judges no error.** It returns a read that fails, waits for a repair or lasts 1 s, and the control loop repeats it. Origins, searches and renewals then need no second implementation.
- **No `Buffer` crosses threads.** The control loop keeps each operation until it is back, and the other loop copies the bytes.

**The cancellation barrier is not needed yet.** Unsequenced writes never leave the control loop. `model/cancellation.pml` shows that one FIFO channel to each owner would suffice even if they did, while all connections are on one loop.
With connections on two loops, a writer must wait for every owner's acknowledgement of every closed connection, and the cancellation must follow that connection's writes in its channel. Each of those has a counterexample without it.

## Read data goes straight to the guest

In the first version, the control loop copied each read into guest memory. The bytes were in another core's cache, and that `memmove` was 37% of its samples. With a `ReadSink`, the request loop copies them, and it is 1.5%.
A guest may reuse its memory once the device has stopped, so a queue revokes its `GuestWritePermit` when it halts, gets new settings or is destroyed, and waits for a copy in progress. A refused copy becomes a repeated read.
Encrypted, unaligned and finely scattered reads still take the control loop's copy, and so do all writes through vhost-user.

## When to spread

The start is that of the network threads: 97% busy, or 400 MB/s. Their stop, at 75%, cannot work, because spreading takes most of the work off the control loop. Nor does any sum of busy times tell whether one loop would
suffice, since a request costs several times less in a batch. So the policy tries: it stops after 50 ms, or when the rate has halved, and holds four times as long if it had to start again at once. It never tries above 200 MB/s.

It starts with two loops, and doubles them while they are 80% busy. Using all at once was built first, and not measured: a `storm` gateway is pinned to three CPUs after it has counted 32, and each loop in use polls.
A loop opens its connections when a group first selects it, and the group stays where it is until then. They never close, so a node can have one from each loop of each gateway that has ever been busy.

RESULTS

## Bugs

- The simulator found an ended export whose barrier a request loop resent for ever, in 2 of 600 seeds. A read without a quorum starts a barrier, and the cancellation had gone only to a loop with pending writes.
- Two headers compiled only with Clang's precompiled headers.

## The loop's sleep after a spurious wake-up

`IORING_SQ_TASKRUN` can be set with no completion to follow. The loop then slept, and counted that as busy time, which was about 4% of a node's reported work and 8% of a gateway's. It now waits with a zero timeout.
Those figures are from a prototype, and were not measured again.

## Owner assertions

Every preset defines `NDEBUG`, so `check_owner_thread()` is always on. It compares a thread-local pointer to the running loop, and not a thread id, because the simulator runs all loops on one thread.
A simulated loop also checks each timer, deferred callback and connect, so every seed tests the ownership of any object that uses one.
