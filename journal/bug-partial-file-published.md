# Exports and salvages published the wrong or an undurable file

## Who found it

Independent testers (models) of the control plane and of the operator's tools.

## How it showed

- Someone removed `FILE.partial` and started a second run. The first then published the second's unfinished file, with exit status 0. A delayed second run could also truncate the first's finished file.
- On a file system without `RENAME_NOREPLACE`, such as NFS, both commands failed at the end, and salvage deleted its image.
- An export that was repeated after a failed `fsync` verified its prefix from the page cache, and exited 0 with a file that was damaged on the disk.
- An interrupted salvage left a file that refused its repetition.

## Cause

Both renamed a path, and nothing checked that it still named the open file. Linux keeps pages cached and clean
after their write has failed. `replace_file` had the same race on its temporary name.

## Fix

`PartialFile` serves both commands. It checks the name after it has the lock, syncs and drops the cached pages
before a resumption, and publishes by linking its own descriptor. On a file system without links it renames,
after the same check. `replace_file` uses a unique temporary name.

The first version let a salvage adopt the mode of an existing `FILE.partial`, as a tester (a model) found. It now creates
a new file, and an export resets the mode.

## Test

`PartialFileTest` in `src/posix`, and `tests/e2e/test_output_files.py`.

## Cost

A resumed export reads its prefix from the disk. Publishing needs `/proc`.
