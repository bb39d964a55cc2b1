# A stale import deleted or corrupted a later volume

**Found by** independent testers (models) of backups and of the control plane.

**How it showed.** An import was suspended and aborted, and the volume was then written. When the import continued, it
deleted the volume. In another case the volume was deleted and imported again. The first import then recorded its own
progress in the second one, whose resumption exited 0 with half of its blocks wrong.

**Cause.** Each step named the volume and a grant, and grants start at 1 in every volume. Each step read a new catalog
clock, so the order check saw nothing. `CANCEL` succeeded for any volume without an import, and a separate, unconditional
deletion followed it.

**Fix.**

- `AdminRequest.subject_id` binds a request to a volume, and is checked in one place. Every step of an import has it,
  from the reply to the volume's creation on. The client also refuses a placement of another volume.
- `CANCEL` without an import succeeds only while the volume's grant is the request's.
- `CANCEL` itself deletes the volume, in the step that ends the import. A conditional deletion was the other option, but
  an older manager would ignore the condition. It ignores this flag too, which a tester (a model) of this fix
  noticed as a leftover volume. So the client then sends 0.2.0 a deletion with the clock that preceded its grant, which any
  other use of the volume outdates. Under 0.1.0, which has no clock, the empty volume stays.
- An import that finds data in the volume that it created no longer deletes it. The new test found this case: another
  client can write between the creation and `BEGIN`.

**Test.** `StaleImportTest` suspends an import at each of its steps, with three kinds of replacement and two of stream.
All six failed before the fix.

**Cost and limits.** Two Protobuf fields. The whole protection needs both the command line and the leading manager of
0.2.1.

**Repair.** Progress that 0.2.0 recorded for the wrong import cannot be recognized, and that import may also have written blocks that the stream does not
cover. So the manager now records which offsets came with a checked volume id. From any other, the client restores the base and applies the whole stream
(`ImportProgressTest`). An import that an older command or leader has advanced therefore loses its progress.
