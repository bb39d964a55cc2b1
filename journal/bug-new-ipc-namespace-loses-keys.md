# A gateway in a new IPC namespace has lost its keys (open)

**Found by** an independent tester (a model).

**How it shows.** A gateway restarts under `unshare --ipc` while no manager runs. The requests of its encrypted volumes wait.

**Cause.** Its keys are in System V shared memory, which belongs to the old namespace.

**Considered, and not built.** The keys must outlive the process, and reach neither a disk nor swap.

| Option | Verdict |
| --- | --- |
| A tmpfs file | It can be swapped while no process maps it. |
| `memfd_secret`, or a locked memfd | It needs a process that holds it, which a container's restart ends too. |
| One key in the kernel's user keyring, and a file of the keys that it wraps | It would work within one user namespace, if the seccomp profile allows `add_key`. But a reload from or to release 0.3.0 needs the shared memory too, so a gateway would have two key caches. Each removal of a key would also have to replace the wrapping key. |

**Attempt.** A prototype outside the gateway added one key to the user keyring, and other processes of that user looked it up.

| Reader | Result |
| --- | --- |
| In a new IPC namespace | It reads the key. |
| In new IPC, mount, PID and network namespaces, like an unrelated container | It reads the key too. |
| In a new user namespace | It gets `ENOKEY`. |

So volume keys must not be in the keyring themselves: other containers of that user could read them, which the IPC namespace prevents today. The default quota of a user
other than root is also only 200 keys. That leaves the wrapping key, which would still fail in a new user namespace, and under Docker's default seccomp profile, which refuses `add_key`.
It was not built. It would put wrapped keys on the gateway's disk, and needs a crash-safe replacement of the wrapping key, to end a stall that any manager ends.

**Second attempt.** A prototype kept its keys in a file in `/dev/shm`, mapped and locked with `mlock`.

| Step | Result |
| --- | --- |
| It is killed | `Unevictable` in `/proc/meminfo` falls by the file's 64 MiB, so the keys can be swapped during each outage. `SHM_LOCK` outlasts the process. |
| A reader in a new IPC namespace | It reads the key, so the test would pass, but any process that shares `/dev/shm` gains access. |
| A reader that also has a new `/dev/shm`, as after a container's restart | It finds no file. |

So it would weaken the protection, and still fail in a container. Whatever outlives a container must come from outside it. A mount of `ramfs`, or of `tmpfs` with `noswap`,
would be safe, but the operator must provide it, just like the IPC namespace that already works.

**Test.** `test_gateway_restarts_in_a_new_ipc_namespace_without_a_manager`, an expected failure.
