# A pause made gaps if only one site was fed and clocks were slewing

**Found by** the simulator, during [the fix for delays](delay-makes-gaps.md). Every store, or the only encoder, was paused for 33 to 82 s while clocks ran 8% fast. The first slots after the pause became gaps.

**Cause.** With no input, each store's view of the source's time had run 4 to 6 s ahead. The fed store put its own right at the next upload. The other two gave it up before they had followed, for two reasons:

- They read its time only when they compared routes: once a second at most, and never just after a pause.
- It said that it had no input, because its uploads had looked old by the wrong clock.

**Fix.** A store with no input reads its peers' time at every chore, also under load if the round trip is short. An upload counts as a delivery by the time as it now stands.

**What failed.** Reading the time only just after a store's own pause. A paused encoder does the same harm.

**Cost.** None measured.

**Test.** `TestClocksThatDriftThroughAPauseMakeNoGap`.
