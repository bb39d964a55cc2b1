# Failure detection under pauses and packet loss

## Problem

Release 0.4.0 had one penalty for all of a gateway's nodes. Each suspect that answered within 200 ms multiplied it, so it
diverged above one pause a second, and it also delayed the ping that repairs a lost packet. Pauses of 20 ms twice a second
gave 3,500 late writes per million, and 1% loss 14,000 to 19,000. A black-holed connection was replaced after 2 to 3 s.
