# The control plane at the customer's counts

Several bugs showed only with many volumes or snapshots: etcd filled, a fence deposed each manager in turn, and a catalog restore never ended. Each fix had a test at
the counts of its own trigger. `tests/faults/fleet_counts.py` runs all those operations on one cluster at the customer's counts.

The run had 12,000 encrypted, attached and empty volumes with 30 snapshots each, on 12 nodes, 4 gateways and 3 managers, without TLS. It used commit deeda7e4, once,
on a 32-core machine whose load average was 35 to 90.

| Operation | Seconds | etcd afterwards, MiB |
| --- | --- | --- |
| Create all volumes | 12.5 | 10 |
| One night's snapshots, the first and the 31st | 12.2, 12.2 | 38, 165 |
| Delete one night's snapshots | 12.2 | 172 |
| Fence a gateway with 3,000 volumes | 13.0 | 180 |
| Rotate the key, with a key file | 14.8 | 181 |
| Restore the catalog | 41.0 | 182 |
| Snapshots after the restore | 12.8 | 187 |

Every command succeeded, and no manager logged a loss of its leadership. The quota is 2,048 MiB.

The run has neither 400 hosts nor any load. `bench control-plane` emulates the hosts, but not these snapshot counts.
