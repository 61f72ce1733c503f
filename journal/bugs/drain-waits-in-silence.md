# A drain waited, and nothing said why

**Found by** a tester, who drained a store while a feed's encoder was dead at another site.

**How it showed.** One channel stayed on the drained store, and neither `status` nor `load` gave a reason.

**Cause.** Only a lack of room was reported. A move also waits for the channel's other nodes, for a second fed site, and for earlier assignments to be freed. The first two can last for ever.

**Fix.** `status` names a channel and what it waits for.

**Test.** `TestADrainThatWaitsSaysWhatFor`.
