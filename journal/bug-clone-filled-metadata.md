# Clone copies filled metadata and memory

## Who found it

An independent tester (a model) of backups.

## How it showed

Twenty clones of a sparse image took a node to its memory or metadata limit, and other volumes got `ENOSPC`.

## Cause

The copy paused at 85% of the data slots only.

## Fix

It pauses at 85% of any of the three resources, and `volume wait` names the scarcest.

## Test

`tests/faults/test_clone_space.py`.

## Cost

Such clones stay dependent on their origin until space is added.
