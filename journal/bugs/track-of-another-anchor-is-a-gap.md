# A track is a gap though a site has it under an older anchor (open)

**Found by** a model that checked [the argument about mixed slots](../provenance.md#what-is-left). A site misses a correction of drift, and is back in time with only the track that both others lack. `01d3ce3` corrected no drift, and would have published that track.

**Cause.** Its copy is half a second out of step with the others' tracks, so it is withheld.

**Not fixed.** The difference is known, so its encoder could make the slot again. That needs a message from the store, and the active input kept for some seconds after it is encoded. It was not tried.

**Test.** `TestATrackThatOneSiteHasUnderAnOlderAnchorIsPublished` is marked. It fails if both tracks are lost, or both are published out of step.
