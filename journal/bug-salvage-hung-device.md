# A hung device ended a salvage, and the report misplaced small stripe units

## Who found it

An independent tester (a model) of operations found the first. The second was a known issue.

## How it showed

With one node dead and another's device hung, `volume salvage` failed after 5 s and deleted its image, although the third copy
was complete. And with units of 64 KiB, "one in eight units from offset N" was true only of the first 4 MiB.

## Cause

The hung member answers the probe from memory and becomes a source, and any source's read error ended the salvage. The report
ignored that a row's first group advances with every 4 MiB.

## Fix

A source that fails is dropped, its blocks of the current extent are zeroed, and the extent is repeated. That covers a clone's
origin too. Exactness is decided after the group's last extent: a dropped source counts as silent if its log was newer than the best
remaining one. Later groups prefer other nodes among equal logs. The only source is never dropped, because one timeout would
then turn its data into zeros, which `--allow-inexact` accepts.

The text report prints the layout's formula, and the JSON has `unit_offsets` and `end_offset`. Listing the units in
`damaged_ranges` was rejected: a group has up to 131,072.

## Test

`test_salvage_avoids_a_hung_device`, `test_salvage_reports_a_hung_device_with_the_newest_log` and
`test_salvage_report_locates_every_stale_unit`, which now reads the new field.

## Cost

A hung node costs 5 s, and 5 s more for each group whose newest log it has.
