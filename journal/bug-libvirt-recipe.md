# The manual's libvirt recipe broke the guest's disk

**Found by** an independent tester (a model), whose runs these are.

**Symptom.** The recipe put `qemu-storage-daemon` between libvirt and the gateway, and listed a restart of that daemon as checked.

| Storage behind the daemon | Event | Result in the guest |
| --- | --- | --- |
| A cluster of 3 nodes | SIGKILL and restart, first attempt | `virtio_blk: req.1:id 1 is not a head!`, then only I/O errors |
| A cluster of 3 nodes | SIGTERM and restart, second attempt | The same errors |
| A local file | 5 kills and 2 migrations | No error |
| nbdkit with 20 ms for each write | Live migration | 7 of 8 threads hung, and one read had wrong data |

**Cause.** The daemon's vhost-user export completes requests out of order, and has no inflight region (`INFLIGHT_SHMFD`). Its successor
cannot know which requests were completed. A test back end survived 8 kills with that region, and failed without it.

**Wrong guess.** One restart under pgbench was taken as a check. It shows nothing unless requests are in flight.

| Option | Verdict |
| --- | --- |
| Keep the recipe with a warning | A crash of the daemon needs no operator. |
| Recommend `<reconnect>` of libvirt 11.3 | Not run, so the manual names it as untested. |
| Withdraw the recipe | Chosen. A vhost-user-blk server in the gateway, with an inflight region, is to replace it. |

**Test.** None: the defect is in another program, which nothing in the repository uses now.
