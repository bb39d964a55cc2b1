# One field for each fact

## The problem

Release 0.2.1 had to keep the formats of 0.2.0, so its fixes stored new facts in spare bits and unused combinations of old
fields. That caused [one wrong answer](bug-grant-equals-revert-marker.md). Unpacking found a second defect: the end of an import
added 1 to an odd `import_version`, which carried into the bits of the pending grant. No harm from it is known.

Version 4 gives each fact a field, while a daemon of 0.2.1 must still work in the same cluster until `upgrade finalize`.

| Before | At version 4 | Code for version 2 |
| --- | --- | --- |
| `import_version`: an import's state, a grant, a gateway and a counter | `CatalogMark` | `catalog/packed_fields.cc` |
| A grant's value: a revert's phase and identity | `RevertIntent` | `catalog/packed_fields.cc` |
| `attachment_stamp`: the latest revert | `VolumeRecord.latest_revert` | `catalog/revert_intent.cc` |
| An alarm's first words: its volume | `Alarm` | `control/alarms.h` |
| `ProbeRequest` and `ProbeReply` | Five pairs of messages | `wire/version_2.cc` |
| `SpareOffer` with a zero position | `PartialEntry` | `wire/version_2.cc` |
| A combination of two flags of `FetchReply` | `status` and `is_former_holder` | `wire/version_2.cc` |

## Stored marks

The options were compared by reasoning. Only the last was built.

| Option | Assessment |
| --- | --- |
| Store both forms from the start | A manager of 0.2.1 preserves unknown Protobuf fields, so after a rollback the new field would be stale and look valid. |
| Convert every volume at the rise | It costs one commit in every group, and removes no code: an old catalog backup and an old store must still open. A restored catalog would also convert before it had merged, with a grant that is too low. |
| Convert a mark when its volume gets the next one | Chosen. The manager unpacks it, and the groups get the result in the `SnapshotUpdate` that was due anyway. |

The first unpacked revision is the packed value plus one. A new count from 1 would need a rule that any unpacked mark is newer than any
packed one. With one order, a delayed update and a merge need no knowledge of the form.

The packed form has only 15 bits of the grant. The first design dropped a pending grant that was not just above the record's. That was wrong:
`gateway fence` still reads the gateway of a grant that a merge's fence has exceeded. So the grant is the nearest one with those bits.
The gateway remains a 16-bit hash, because a name cannot be recovered. A collision costs one more fence.

Equal steps exposed a missing wait. An import changed the mark before the groups had reported to the leader. Its step of 1 could not reach a lost attach's step of 2^32,
but now it repeated that revision, and hid the pending grant (`ImportUnderARestoredCatalogDoesNotHideALostAttach`). Every new mark now waits for the reports.

## The wire

The plan was three queries: pre-vote, restart and fill. The fill probe turned out to be three itself. With nonce 2 and `minimum_term` 1, it was the history
trimmer's, and `commit_position` and `gaps` of its reply were other values. With nonce 0 it was a spare's, and `commit_position` could be
withheld. Each reply now has only the fields that its receiver reads. The receivers were otherwise unchanged, so the compiler showed that 0.2.1 reads no other field.
Nothing read `device_delay_us`.

The frame encoder and parser translate, so the protocol code has no version test. A field that is added to one of these messages later has its default
after a connection of version 2.

The alarms of a gateway of 0.2.1 have no volume id. `status` shows them, and a request's error omits them, since it may reach another tenant.

## What was left

| Field | Reason |
| --- | --- |
| `AppendReply::commit_index` | It has one reader and one meaning, a lower bound of the commit index. A new name would need a translation of the most frequent message. |
| `FrameHeader::payload_checksum` | A frame's type selects one of its two meanings. Two releases learn each other's versions from this header, so a second layout would have to be parsed beside the first for good. |
| The journal's `generation` | Its two flags describe stored data of earlier releases, which must still open. |
| Distinct types for grants, terms and ids; three types of version | They change no format, and touch most files. They can follow at any time. |

## Tests

`Version2Test` compares each translation with the released bytes, in both directions. `CatalogMarkTest` and `PackedFieldsTest` cover the stored forms, and
operations that span the rise. `tests/faults/test_mixed_releases.py` runs nodes of both releases in each group under faults and recorded load.
