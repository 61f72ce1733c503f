# Early subtitles were lost at an extension, an earlier start or a reordered ladder

**Found by** a model-run test of clients and connectors. With subtitles 20 s early, six or seven segments aired empty, though each had got 200 or "held".

**Cause.** A store confirmed and dropped a slot that its plan lacked, even one that was yet to come.
Held subtitles were kept under their track's position. A new ladder dropped the copy in memory, and after a restart the file would have gone to whichever language had that position.

**Fix.** Subtitles for a slot that is not booked and has not ended go to `remnants/` before the answer, and stay until it ends. Files are offered to the store after each change of plan, as after a restart.
Under gate version 4, a text track's files have a hash of its name, codec and timeline in place of its position. Files with a position are still read.
Renaming the files at a change of plan would not do, since the store may be down then.

**Cost.** One small synced file for each such slot, which is read once a second.

**Tests.** `TestSubtitlesBeyondABookingAreKeptForItsChange`, `TestSubtitlesBeyondABookingAreRefusedIfTheyCannotBeKept` and `TestHeldSubtitlesFollowTheirTrackThroughChangesOfPlan`. Each fails without the fix. On real processes, none of the three changes lost a segment.
