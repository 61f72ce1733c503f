# A new offset that was entered before the jump it was meant for published earlier programme in later slots

**Found by** a model-run test on real processes. The entry for a jump back of 30 s was applied 7 s before the jump. Two slots after the step then showed the programme of 30 s earlier.

**Cause.** An offset's ffmpeg starts as soon as that offset places the feed near its `from`. The timestamps before the jump already reached that, so they filled slots that lay in the future.

**Fix.** Such an entry cannot be told from [a step forward](offset-step-drops-slots-before.md) until the jump comes, or the old offset has made its last slot. So the encoder keeps what it has made
ahead until the source's time reaches `from`, and discards it if the timestamps jump back first, or the entry is withdrawn.

**Cost.** After a step forward, the slots that it leaps over are sent in one burst. Until then only the encoder's memory has them, so one that restarts leaves them to the other sites.
If the jump comes after `from`, the entry is a step forward, and is obeyed. So it is, at once, by an encoder that starts within the step's length of `from` on a feed that is over 2 s late.

**Tests.** `TestAnOffsetThatIsEnteredBeforeItsJumpMisplacesNothing`, `TestAStepThatIsWithdrawnLeavesNothingOfWhatWasMadeAhead` and `TestSlotsThatWereMadeAheadOfAStepOutlastTheirRun`.
On real processes, with the entry applied 7 s before jumps of 15 and 30 s, one and two slots showed earlier programme without the fix, and none with it.
