# Each channel that ended kept room on every store for ever, until live channels became gaps

**Found by** a model-run test on real processes, with no fault: four short matches beside ten live channels.

**Cause.** The floor never passes a channel's last two windows, and files go only whole. Moving those copies out of the shared files was not enough: each match
still kept 40 s or more of its own media, and its few outcomes kept a whole ledger file.

**Fix.** An ended channel's copies expire like any other, once two archives hold them and `retention` has passed. The outcomes stay. A checkpoint records again
what is left of a ledger that is seven eighths unused.

**Cost.** An ended channel's last segments now come from the archives. Its outcomes and init segments stay on the disk; their size was not measured.

**Test.** `TestAnEndedChannelKeepsNoCopyPastTheRetention`, `TestAnUnreadableCopyOfAnEndedChannelExpiresToo` and `TestAFewOutcomesDoNotKeepAWholeLedger`.
