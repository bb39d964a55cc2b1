# A rolling restart continued past managers that could not start

## Who found it

An independent tester (a model) of a customer's procedures.

## How it showed

Each restarted manager refused its configuration. `status` listed it as a standby for 4 to 6 s, and said `ok`, so a
script stopped all three.

## Cause

A manager was down only after three missed renewals. One that the leader had never seen to renew did not degrade the
cluster.

## Fix

A manager that is stopped marks its key in etcd before it exits, and the others watch those keys. It counts again only
from a periodic check that has also probed the etcd members, of which one miss then suffices, since a control host
restarts both. A manager or member in the state `unknown` degrades the cluster.

A connection to each standby would also show a crash at once, but managers do not know each other's addresses. A crash,
and the stop of an older release, still take three renewals.

## Test

Three tests of `ControlHostTest`, and `test_status_is_not_ok_while_a_restarted_manager_cannot_start`.

## Cost

Without etcd, a manager's stop takes `leader_timeout`. Each manager opens one watch in each such period. `ok` follows a
manager's start up to 5 s later.
