# `mkfs` overwrote a stopped node's store

## Who found it

It was a known issue, which [bug-format-refusals.md](bug-format-refusals.md) left open.

## Cause

`mkfs.btrfs`, `mkfs.xfs` and `mke2fs` ask libblkid, which does not know the store's magic. A prober in libblkid would take
years to reach the hosts.

## Options

The store must borrow a type whose signature fits the unused bytes of the superblock area.

| Type | Verdict |
| --- | --- |
| A partition table | Its magic is at bytes 510 and 511, which hold the superblock's hash. |
| `ocfs`, `nss`, `hpfs` | Their magic overlaps a lease claim. |
| LVM, Stratis, firmware RAID, swap | Their tools activate a device, or write to it. |
| `xenix`, `minix`, `jfs`, `ocfs2` | They have a writing driver or a repairing checker. |
| `vxfs` | It has no label, so nothing would name the owner. |
| `iso9660` | Chosen. It is read-only, util-linux's `fsck` ignores it, and it has a label. |

## Fix

Each recovery writes blocks 8 and 9, once it owns the device. That includes `format`. No release reads them, so a rollback is
unaffected. Recent libblkid requires a nonzero logical block size and a root directory that names itself, so a bare magic
does not suffice. The block size is 4 KiB and the root is no directory, each of which makes Linux refuse a mount.

## Test

`test_store_has_a_signature_that_stops_mkfs` and `test_node_adds_a_missing_signature`. Checked once, with util-linux 2.38.1
and e2fsprogs 1.47.0: `mkfs.ext4` on a terminal asks, `fsck` does nothing, and Linux 6.1 refuses a mount with
`Bad logical zone size 4096`. The newer libblkid was only read, and `mkfs.xfs` was not run.

## Cost

One write of 8 KiB at each start. `lsblk` names a wrong type, beside the right label.

`mke2fs` looks for no signature at all unless it runs on a terminal, so in a script it overwrites a store like any file system.
A forced `mke2fs -O ^resize_inode -E nodiscard` left the signature in place, and `blkid` then called the device ambivalent.
The manual therefore asks for `wipefs` before a reuse.
