# The first swing of jitter in a sound's timestamps leaves a drop-out, unreported (open)

**Found by** a model's second reading of [a limit's argument](whole-feeds-that-look-damaged.md), and shown in a unit test.

**Cause.** Timestamps [are steadied](feed-sound-jitter-chopped.md) only once they have moved both ways, and each frame goes to ffmpeg as it comes. ffmpeg pads a step of over 10 ms with silence.

**Wrong guess.** That it is a limit, since a splice begins with the same bytes. That holds only for a swing that outlasts the slot's deadline, and the product should still say what it did.

**Not tried.** Holding sound back for a moment after such a step, and counting the steps that are followed.

**Test.** `TestAFirstSwingOfJitterThatSoonEndsLeavesTheSoundInPlace` is marked. The sound may step only at the two ends of the swing, and by no more than its size.
