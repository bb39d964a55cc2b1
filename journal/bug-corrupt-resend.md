# A resend was acknowledged although the primary's copy was corrupt

Found by a code review of the fix for [checksum collisions](bug-checksum-collision.md), which caused it.

**Symptom.** Two voters had applied a write whose reply was lost. One died, and the other took over with a corrupt copy. It answered
the resend as a duplicate, although the request held the only reachable intact copy. Reads of the block then waited or failed.

**Cause.** A primary stores a resend again only if no later write can have replaced its blocks. It proves that by the sequence
number, by the watermark or by equal bytes. After a restart or a control entry it has forgotten the sequence number's index, a resend
carries a watermark from before the takeover, and a corrupt block has no bytes to compare. It then chose the duplicate.

**Fix.** It refuses that resend with `kCorrupt`, and lists the block for repair. The gateway commits a barrier and resends.

A gateway sends a request only while it awaits that write, and sends no overlapping write until then. So a later write to these
blocks is appended after the position that the request names as its watermark. If the corrupt version lies at or below the watermark,
it is no later write, and the primary appends the resend. A delayed duplicate has no such watermark. It is refused, and nobody waits for
it. This test replaces the narrower one that the watermark is of the primary's term.

| Option that was not built | Why not |
| --- | --- |
| Trust the checksum if the block is corrupt | A delayed duplicate could replace a newer write again. |
| Store each version's sequence number | Needs format version 3. |
| Take the request's `replaced_term` as proof that it is new | A term can be known long before its primary's log is fixed. |
| Wait for the repair | Stalls the group while the other holder is silent. |

**Tests.** Two tests of `CorruptResendTest` fail without it. `CommitStreamTest` covers the barrier, and `ChecksumCollisionTest` the delayed
duplicate. `resend.pml` has a counterexample for the refusal, the watermark and the comparison.

**Cost.** One barrier, only after that refusal. A gateway of 0.2.0 sends none, so the group's writes wait until one of its reads or
barriers has raised the watermark, the block is repaired, or a member that has not yet read it leads. By reading, such a gateway also
requests takeovers meanwhile.

**Limit.** A primary that has a gap at the write does not read the other members' copies. The write was durable on two hosts
when it committed, so a corruption there equals one just after the acknowledgement.
