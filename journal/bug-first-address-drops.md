# A name whose first address dropped packets never connected

## How it showed

A host name had an AAAA record whose packets a firewall dropped, and a working A record. No node joined.

## Cause

A connection tried the next address only after an error. Its owner gave up after 0.5 to 3 s, long before
the kernel, and the next connection began with the first address again.

## Options

- A timeout for each address abandons an address that is only slow.
- Rotating the first address makes every second connection wait for its owner's timeout.
- Overlapping attempts (RFC 8305) alone cost a delay on every connection, and never reach the eleventh
  address within the manager link's 1 s.

## Fix

`Connector` starts the next address after 100 ms and keeps the earlier attempts running. The name cache moves an
address that failed or was slow to the end, so later connections start with one that works.

## Test

`test_node_joins_although_the_first_addresses_drop_packets`, with 1 and 15 silent addresses.

## Cost

One allocation for each outgoing connection.
