# SIGHUP ended `lockstep host` and all its nodes, and it found no node by its address

A model that followed the manual found both: nodes reload on SIGHUP, and `host` was said to run every node whose address is on the
machine.

**Cause.** `host` did not catch the signal, and compared each address's text with the host name.

**Fix.** It passes SIGHUP on, and also takes the addresses that resolve to a local interface.

**Cost.** One name lookup for each node at its start.

**Test.** `TestHostFindsItsNodesByAddressAndPassesOnSIGHUP`
