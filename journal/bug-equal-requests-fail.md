# Requests that did not conflict were refused

**Found by** an independent tester (a model) of the API.

**How it showed.** One tenant's `snapshot delete --consistency-group` made other tenants' snapshots of that name fail. Of
three equal concurrent attaches, deletions with `if_exists` or snapshots with `if_not_exists`, two often failed.

**Cause.** A deletion in a group was remembered for any volume. The first of the equal requests had stamped the volume, but
not yet changed it. A snapshot request replaced the other's pending snapshot.

**Fix.** A group stands for its members. Stamps [record what was requested](bug-repetition-undoes-later-request.md). A deletion
checks stamps but sets none. `if_not_exists` waits for a pending snapshot.

**Test.** `RequestOrderTest`.

**Cost.** None.
