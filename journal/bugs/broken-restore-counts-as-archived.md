# What an interrupted restore left behind counted as archived, and the stores freed it

**Found by** a model-run test of the archive. A track object cut to a quarter was indexed and reported. Its three segments answered 503 once the other region
had expired them. Indexes with no objects went the same way.

**Cause.** An object that existed was accepted on its header. After a start, the newest index and the note of holes were taken for everything below them. Both
hold for what packagers write, and neither for a copy.

**Fix.** An object with no index is read in full, and rewritten if it is cut off or damaged. A chain has a third bound besides its end and its holes: what this
packager has neither written nor checked. It checks those spans from the stores' floor on, against the outcomes and by each object's two ends. That also keeps
`confirm --history` from covering what the stores still have.

**Wrong guesses.** Checking only under a new claim misses a backup that includes the claim. The first version reported a finished check a span late, which the
test of takeovers caught.

**Cost.** After a start or takeover, about one segment is read for each object that the stores still have, within the recording's pace. Meanwhile the archive
counts only for what has been checked. Not measured.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestWhatABrokenRestoreLeavesIsRewrittenBeforeItCounts`, `TestGivingUpALostHistoryDoesNotCoverWhatTheStoresStillHave`,
`TestAnIndexThatDiffersFromTheStoresDoesNotCount`.
