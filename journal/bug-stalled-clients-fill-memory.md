# Stalled clients of nine volumes delay a gateway's other volumes

## Who found it

A code review, and an independent tester (a model) of clients.

## How it showed

Clients stopped reading large replies. A large request to another volume then waited for about 11 s.

## Cause

A request holds memory until its reply is sent, all connections share one budget, and a client counts as stalled only after 10 s.

## Fix

In part: [a reserve](bug-gateway-minor.md) of 256 MiB serves one connection of each volume, so it takes nine volumes with requests of
32 MiB. A larger reserve only raises that number.

A `stall_timeout` of 500 ms was tried, and reverted. The test passed, but two others failed: the server closed a connection whose write was only delayed, and
clients that had paused for under a second. Within a fixed budget, the gateway must either close such clients or discard their replies and read them again. The latter needs
a new reply path that reads each chunk only when the socket has space, and does nothing for a write whose payload stalls.

## Test

`NbdServerTest.StalledClientsOfManyVolumesDelayNoOtherVolume` is an expected failure.

## Cost

Up to 256 MiB.
