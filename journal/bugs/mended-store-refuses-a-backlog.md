# After a mend, the new store answered 503 for the segments of the outage

**Found by** a model-run test of the core, on real processes.

**How it showed.** A store died for good. Its outside encoder resent the ten seconds before the mend, and got 503 until `retention` had passed. One that resends in order never reached live, so a channel with one fed site listed only gaps.

**Cause.** The new store passed every slot of the old one's tenure on to it, even one that was decided.

**Fix.** A store answers for an inherited slot whose outcome it knows, and keeps the upload as a late copy if that is a gap. If it does not know the outcome, as of an archived slot, it asks its peers and so has it for the next try.

**Cost.** At most one question to each peer for each `Repeat`, while such uploads come.

**Test.** `TestAStoreTakesTheResentSlotsOfTheDeadStoreBeforeIt`. The finder's case passed in one run.
