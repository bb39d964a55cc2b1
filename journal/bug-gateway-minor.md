# Small faults around gateways

**Found by** independent testers (models) of restores and clients, and a code review.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restore brought back a limit that had been set in the gateway's absence | Its precedence never ended, and so was in every later backup | It ends when the gateway has applied the limit | `RestoreEvidenceTest.LimitThatTheGatewayHasReceivedLateYieldsToANewerOne` |
| No write repaired the lost last block of a volume whose size is no multiple of 4 KiB | The write needed the block's bytes outside the volume | They count as zeros once the block is known to be lost | `DamagedBlockTest.OverwriteRepairsALastBlockThatIsPartlyOutsideTheVolume` |
| Forty stalled connections delayed another's large write by 19 s | The server looked for them only every 10 s | It looks every second. The delay can still be 11 s for each 1 GiB of requests that stall | `NbdServerTest.LongStalledClientLosesExhaustedServerMemoryPromptly` |
| A timed-out attach could name other tenants' volumes | It quoted all of the gateway's alarms | It omits those of other exports | `GatewayAlarmTest` |
| One volume's stalled clients delayed every other volume's large requests by 11 s | They could take the whole memory budget | A further 256 MiB serve one connection of each volume. Nine stalled volumes with requests of 32 MiB can still fill both; only unbounded memory, or closing paused guests at once, would prevent that | `NbdServerTest.StalledClientsDelayNoOtherVolume` |
| A large, unaligned trim freed little on a full store | Its partial block is a write, whose refusal ended the request | Its whole blocks are still trimmed | `WriteTest.UnalignedTrimFreesItsWholeBlocksOnAFullStore` |
| A bitmap's base was deleted during a handshake, and the gateway's next restart refused the volume's guest | The base's record passed for a client of the volume with grant 0, and so for one before the last handover | It gets no record | `FormerClientTest.BaseThatWasDeletedDuringAHandshakeEndsNoClientAtARestart` |

**Cost.** Up to 256 MiB of a gateway's memory.
