# A secured write was durable in one rack

## Problem

With exactly three racks, a group's spare shares a rack with one voter. While the other two voters' devices stalled, those two
members secured a write. The destruction of their rack and a crash of the voter that had the write in memory then lost it.
`RackScenarioTest.AcknowledgementNeedsDevicesInTwoRacks` showed the acknowledgement.

## Rule

If a group's voters are in three racks, the durable voter of [S2](../model/README.md#a-late-write) is not in the spare's rack.

- A voter in that rack still commits, confirms receipts (S3), leads and records its hedged position.
- In a joint configuration, the voters of both lists count, so the rule holds if either list has three racks.
- With voters in fewer racks, two of them commit within one rack anyway, so the hedge is unrestricted. That is the state after a
  rack's voters have been replaced, so an outage costs no availability. Placement shares a rack only if no node of a third one
  can take the copy, and `rack_exposed_group_count` reports such groups until they have moved back.
- A primary takes the racks from the manager's directory, which a changed label now updates. From cluster version 4, its store
  keeps them, so a restart without a manager does not lift the rule.

## Safety

The primary ignores one kind of reply, as if it were lost. So every execution was possible before, and no election or restart
rule changes. An acknowledgement has two durable voters, which are in different racks, or the spare and a voter of another rack.
The spare releases an entry only after its commit. In the model, `two_copies` counts racks with `SPARE_RACK_VOTER`. It fails
after 15 steps without the rule, and holds in 708,577 and 811,716 states with it.

No message between members changes. A primary or manager of 0.2.1 lacks the rule.

## Options

| Option | Assessment |
| --- | --- |
| No spare in a voter's rack | Three racks would lose all hedging. The rule keeps it for two of the three pairs of late devices. |
| The racks in the membership | A log format, a generation for each existing group, and more for each changed label. |
| The rack in each `HedgeReply` | A silent voter's rack is unknown, so two racks would lose the hedge in takeovers, which need it most. |
| **The racks in the directory** | One field, which each node receives before it gets a member. |

## Cost

With three racks, a write waits if both voters outside the spare's rack are late, or one is late and the other has failed and
is not yet replaced. No rule can answer that write with two racks. A fourth rack avoids it.
