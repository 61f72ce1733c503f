# Any change to a channel just before a planned handover of its feed cost a slot at every site

**Found by** a model's reading of the code during a test of encoders and feeds, and shown in a unit test.

**Cause.** A change ended each ffmpeg whose first slot had not begun. With no keyframe left before that slot, its replacement could not make it.

**Fix.** Such an ffmpeg is kept if the new file gives its first slot the same offset and tracks.

**Cost.** None.

**Test.** `TestAnotherChangeJustBeforeAHandoverCostsNothing`. `TestARunThatHasNotBegunIsReplacedIfItsOffsetIsWithdrawn` guards the other side.
