# Confirmed subtitles, and frames of a slot that was being passed on, were lost in a restart

**Found by** a model, in reading what [the first fix](confirmed-start-of-slot-lost.md) left. On real processes one site was sent each slot in two requests, and its store was killed between them.
Every request got 200, and the slot's subtitles were empty. During a move its pictures were a gap too, and the next slot's subtitles were empty as well.

**Cause.** Neither kind had remnants. Also, a store that had just started answered 404 to subtitles that it could not yet pass on, where pictures got 503.

**Fix.** Both have remnants. Those of subtitles are their samples in the channel's own form, and are read whenever the slot is not in memory. One function decides for all tracks whether a slot is passed on.

A store never learns the outcome of another's slot, so writing the remnants was not enough: they would have been deleted within a second. They now go when the other store has confirmed the copy, or else after `retention`.
So do those of a slot that is far ahead, since a fragment of subtitles is not checked against the time until its slot is whole.

**Cost.** A synced file for each such request, and one for subtitles that are cut with the pictures and reach a little into the next slot. Remnants have a version 4, which earlier releases do not read. No time was measured.

**Tests.** `TestNoConfirmedSubtitlesAreLostInARestart`, `TestNoConfirmedFramesOfASlotThatIsPassedOnAreLostInARestart`, `TestConfirmedSubtitlesOutlastManyOtherSlots`, `TestSubtitlesThatAreNotSyncedAreNotConfirmed`,
`TestSubtitlesThatCannotYetBePassedOnMayBeSentAgain`, `TestPartialUploadsStayForAsLongAsTheyMayBeNeeded`.
