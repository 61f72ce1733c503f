# A packager that lost the stores refused old recordings that its own archive had

A model-run test of the released build cut a running packager off from the stores, while it went on recording from another region.
Slots from after the cut answered 503.

**Cause.** Once a packager had listed a channel, it took everything past its edge for the future, however old that edge was.

**Fix.** A request that has waited for freshness in vain is answered as by a packager that has listed nothing: from the archive,
if its slots are over five minutes old.

**Wrong guesses.** Going by the clock from the start would fail the next segment of a healthy channel whose source is minutes
behind the host.

**Cost.** Each such request first waits 0.5 s for the stores, and the first waits two segments.

**Test.** `TestAPackagerThatIsCutOffServesTheArchivePastItsEdge`
