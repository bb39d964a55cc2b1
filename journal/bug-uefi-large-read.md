# A UEFI guest could not boot a kernel image above 32 MiB

**Found by** an independent tester (a model) of clients.

**How it showed.** OVMF failed to load a unified kernel image of 42.9 MB from a vhost-user disk, and `status` was `ok`. The same volume booted over NBD.

**Cause.** OVMF ignores the device's `size_max`, and reads a contiguous file in one request. The gateway applied the volume's limit of 32 MiB, and answered with an I/O error. Writes had the same limit.

**Fix.** A larger read or write runs as consecutive slices of at most 32 MiB, which end at multiples of that size. Each is charged to the memory budget by itself. The whole range is checked first, and a
failed slice fails the request. A successor repeats the whole request. Discards and writes of zeros had no size limit, and a chain may have 1,025 descriptors whatever `seg_max` says.

| Other option | Verdict |
| --- | --- |
| Submit all slices at once | One request could take 4 GiB of the gateway's memory. |
| Take further requests between the slices | One that waits for memory occupies the queue's only copy state, which the next slice needs. |

**Test.** `LargeRequestTest`. The tester's script boots the image with OVMF, which the test suite does not install.

**Cost and limits.** A queue takes no further request until the last slice has started. A request of 4 GiB or more still fails, since a used entry's length has 32 bits.
