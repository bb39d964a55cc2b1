# Stalled clients of nine volumes delay a gateway's other volumes

## Who found it

A code review, and an independent tester (a model) of clients.

## How it showed

Clients stopped reading large replies. A large request to another volume then waited for about 11 s.

## Cause

A request holds memory until its reply is sent, all connections share one budget, and a client counts as stalled only after 10 s.

## Fix

In part: [a reserve](bug-gateway-minor.md) of 256 MiB serves one connection of each volume, so it takes nine volumes with requests of
32 MiB. Nothing further has been tried. A larger reserve only raises that number, and a shorter timeout would disconnect paused guests.

## Test

`NbdServerTest.StalledClientsOfManyVolumesDelayNoOtherVolume` is an expected failure.

## Cost

Up to 256 MiB.
