# A new rack or a drain filled one node

## Who found it

An independent tester (a model) of membership changes.

## How it showed

The first node of a third rack was filled to 94%, and guests got `ENOSPC` in a cluster that was 41% full. An
accepted drain did the same to the other node of its rack, or of its host.

## Cause

Rack diversity outranked space in placement and in every move, up to the write limit. `check_drain` divided
all data by all capacity, although a host holds at most one copy of a group.

## Fix

Space precedes racks. Placement avoids a node above 85% before it avoids a shared rack. A move out of a shared
rack stops at 70%, or just above the mean. Above 80%, and the mean plus the tolerance, a node receives no
drained copy while another has space, and sheds copies even into a shared rack. The gap between the two limits
prevents oscillation. `check_drain` computes the fullest host of the best placement.

## Test

`SpaceBeforeRacksTest`, and `PlacementTest.SharesARackRatherThanUsingANearlyFullNode`.

## Cost

Racks of very unequal size leave some groups with two copies in one rack. Those lose their quorum with that
rack. Some drains on three hosts are refused.
