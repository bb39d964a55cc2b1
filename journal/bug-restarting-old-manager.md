# A restarting manager of 0.1.0 prevented every election

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

After `upgrade finalize`, one manager of 0.1.0 won an election, failed to load the catalog, and was restarted
every second. No manager led for the 40 s observed.

## Cause

That release takes a leader key with its own name at once. Each claim restarted the standbys' timeout.

## Fix

A standby takes the key from a name whose last three leaderships each lasted under three timeouts. Any claim
is safe, because every transaction is conditional on the key.

## Test

`StandbyTest.DisplacesAManagerThatOnlyClaimsTheKeyAgainAndAgain`.

## Cost

A manager that is restarted three times within seconds loses the leadership.
