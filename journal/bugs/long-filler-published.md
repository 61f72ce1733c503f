# The second slot of a long filler segment was published in place of two good copies

**Found by** a model-run test of ingest, with segments of 4 s on a channel of 2 s.

**Cause.** Filler lasts one of the channel's segments, unless the encoder is known to give every segment a `styp`. Each init segment, even the same one again, made that unknown.
And the limit cut through a fragment, though no segment ends inside one.

**Fix.** The same init segment again does so only until the next `styp`, unless eight segments go by with none. Meanwhile a filler segment is taken to be as long as the one before it. A fragment is filler or programme as a whole. [A later rule](filler-outlives-its-encoder.md) replaced the first two.

**Wrong guess.** That the same init segment means the same encoder. A second test replaced one, in filler, by one with no `styp`, and all its programme became gaps.
Then that one fragment with no `styp` shows another encoder: a third test reconnected within filler, and half of each later filler segment was published.

**What stays.** An encoder that starts with filler, and sends long segments in several fragments, cannot be told from one that gives only filler a `styp`.
Taking it for the first would turn the second's programme into gaps for good. Learning a length from two fillers in a row would do the same for a while, when an input flaps.

**Cost.** None.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestFillerThatSpansTwoSlotsIncompletesBoth`, `TestFillerDoesNotOutlastItsEncoder`, `TestAnEncoderThatReconnectsWithinFillerIsStillKnownToTypeEverySegment`.
