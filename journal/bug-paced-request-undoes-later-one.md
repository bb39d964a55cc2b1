# A request for many volumes undid later requests

**Found by** two independent testers (models), of the core and of the clients.

**How it showed.** A request starts about 1,000 volumes a second. While one for 1,500 ran, other commands changed its last volume and succeeded. Then:

- `volume delete` deleted the volume, although it had been attached, written and detached;
- `volume detach --force` ended the attachment that a migration had made;
- `volume migrate --finish` finished a later migration, and so fenced the running guest;
- `volume limit` replaced the later limit.

**Cause.** The stamps were checked only at the request's admission.

**Fix.** A deletion, a limit and a change of a node check their stamps again before they act. A migration's start cancels the waiting
detaches, as an attach does. A finish names the migration that it was admitted for. The request fails for that volume only.

**Rejected.** One check in the service for every task: the tasks of a migration's start, an attach and a revert register state when they are
planned, and already get cancelled through it.

**Test.** `PacedRequestTest`. The change of a node, which waits only after a failover, has no test.
