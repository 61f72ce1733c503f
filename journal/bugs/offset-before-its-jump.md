# A new offset that is entered before the jump it is meant for publishes earlier programme in later slots (open)

**Found by** a model-run test on real processes. The entry for a jump back of 30 s was applied 7 s before the jump. Two slots after the step then showed the programme of 30 s earlier.

**Cause.** An offset takes over as soon as it places the feed at its `from`. The timestamps before the jump already reach that, so they fill slots that lie in the future.

**Tried.** The fix for [a step forward](offset-step-drops-slots-before.md) saves the slots before the jump, and cannot tell such an entry from that step. Nothing more was built.

**Left to try.** An entry that says which timestamps it is for, or a step that waits while the old offset is nearer to the host's clock.

**Test.** `TestAnOffsetThatIsEnteredBeforeItsJumpMisplacesNothing` is marked.
