# A track is a gap though a site has it under an older anchor (open)

**Found by** a model that checked [the argument about mixed slots](../provenance.md#what-is-left). A site misses a correction of drift, and is back in time with only the track that both others lack. `01d3ce3` corrected no drift, and would have published that track.

**Cause.** Its copy is half a second out of step with the others' tracks, so it is withheld.

**Why it was called a limit.** A copy that is out of step with its slot is no copy of that slot, so no site has the track. It takes three faults. An encoder could in principle make the slot again, with a message from its store and the input kept for some seconds more. That was judged not to be worth a further mechanism.

**Test.** `TestATrackThatOneSiteHasUnderAnOlderAnchorIsNeverPublishedOutOfStep` demands that one track is published in time, and the other is a gap.

**Reopened** by a model's review of the limits. The site has the input, and no two runs need different answers, so the gap is avoidable. `TestATrackThatOneSiteHasUnderAnOlderAnchorIsNoGap` is marked. A fix would need an encoder in that test, to make the slot again.
