# A move off a slow store could make a gap of a segment that its site had

**Found by** the simulator, in 1 of 128 seeds of a store whose syncs take up to 4 s while a site is away, once [moves had no notice](../moving-off-lagging-stores.md).

**Cause.** The move was decided after its first slots had begun, so the encoder had sent them to the old store. That store was too slow to answer, and the encoder sent a segment nowhere else while an upload of it was under way.
The other site's copy was short, and the new store gave the slot up at its last deadline.

**Fix.** A complete segment whose slot has gone to another store is sent there at once, whatever the old one may still answer.

**Test.** `TestASegmentThatTheOldStoreHasNotAnsweredGoesToTheNewOneAtOnce`.
