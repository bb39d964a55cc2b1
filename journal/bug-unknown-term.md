# An unknown term counted as a match

## Problem

After two faults, a member can have applied an entry that its group dropped. An install detects that by the term of the member's commit
position. If the primary had [dropped that term](bug-term-history.md), the member rejoined, and served the dropped write.

## Rule

A member whose applied log cannot be matched with the group's serves no version of it.

1. At an install, the member first commits the entries that the state's history confirms. If that history lacks the term of its commit
   position, it durably marks its history as **unverified**, and records every index after the base as a gap. Then it installs as usual.
2. Such a member never fills. It votes and acknowledges like any incomplete member, and serves only versions above its gaps. The
   manager replaces it after `member_timeout`, like any copy whose rebuild has stopped.
3. A fill ignores a source whose commit position lies in a term that the filling member no longer knows. That covers a
   member that has not installed, such as a retired one.

## Why it is safe

Reads, fills and repairs already refuse every version in or below a gap, so only a fill could expose the old versions again.
By log matching, a commit position in a known term verifies the whole applied log. The mark precedes the install in the journal.
No version is deleted, so a salvage still has them. Votes do not depend on versions, so no quorum waits.

The mark is a stored field of version 4. Before `upgrade finalize`, only rule 3 applies.

I first expected the manager to need no change. An independent tester (a model) saw that three hosts leave no node for the successor. The manager would
also have reinstated the member, which has more data than its successor. So the member reports its mark, and can be replaced on its own node.

`TermHistoryTest` covers the three rules, and `UnverifiedHistoryTest` the replacement. `model/unknown_term.pml` starts from every
divergence of up to three entries. It finds no read of a dropped write in 222,264 states, and one for each removed rule.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the install | Stalls the last quorum. |
| Record the gap, and fill it | A fill adds versions. It keeps the dropped write, which is newer than the version that it replaced. |
| A gap over only the unknown terms | The member then supplies older indexes, and omits the version that the dropped write replaced. |
| Keep 48 terms for each silent member | Makes the case rarer, but any bound leaves it. |

## Cost

A member that has not diverged is rebuilt too. If it held the only reachable copy of an old index, the group needs a salvage. Both need an
absence of over 32 takeovers during which the 48 terms for silent members have lapsed.
[A later fix](bug-silent-holder-disowned.md) keeps the last term of a member whose data has no two other copies.
