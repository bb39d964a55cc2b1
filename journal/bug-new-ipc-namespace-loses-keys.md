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

**Test.** `test_gateway_restarts_in_a_new_ipc_namespace_without_a_manager`, an expected failure.
