# A sender that is back within a segment loses the rest of it (open)

**Found by** the author of pushes, by reading. The segment repeats the old push's last picture, with silence. The new push's pictures and sound up to its end are in no recording.

**Cause.** The slot in which a push ends is padded at once, and the next anchor starts with the slot after it (`proposeSeries`). No slot is made by two anchors.
By reading, a sender that [stalls and stays late](late-sender-loses-pictures.md) by less than a segment meets the same rule.

**Not fixed.** The voters could move the new push on to the next slot's start. But that is up to a segment from where each site would fit it, and `seekSeries` takes a miss of over a second for another time base.
The moves would also add up, and the correction of drift would then skip as many pictures. The cure is to put off the padding until the slot's end, and let the new anchor's run take over in mid-slot, as at a change of format.

**Test.** `TestASenderThatIsBackWithinItsSlotLosesOnlyItsAbsence`, with three transcoders and their voters on a fake clock.
