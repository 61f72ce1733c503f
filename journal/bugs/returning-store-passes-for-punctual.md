# A store that came back from a pause or a restart passed for having a punctual encoder

**Found by** a model-run test of the fixes for cut-off encoders. One site's encoder was dead, and the other two were cut off and kept everything. The first site's store was paused for 2 to 5 s.
Within half a second of its return, slots were final gaps: 1 or 2 on `794e05a`, and 7 to 9 with [a change that was undone](hung-encoder-stalls-a-window.md).

**Cause.** A site that is well says nothing, and its word that its encoder is not on time lapses after 3 s. That ran on while the site could not be heard.
So from its return until its next word, its "no copy" counted as a punctual encoder's, and the silent ones were passed over.

**Fix.** For passing an encoder over, that word lapses only once the site has also been in reach for 3 s (`onTime` in `store/routes.go`).

**Not chosen.** A word that never lapses. A store says only once that it is well again, and that message can be lost.

**Cost.** If it is lost, a hung encoder is passed over up to 3 s later after a peer's return.

**Test.** `TestAStoreThatReturnsDoesNotPassForHavingAPunctualEncoder` fails without the fix. On real processes a pause of 3.3 s left 8 gaps before, and now none; nor does a restart. One run each.
