# The first swing of jitter in a sound's timestamps left a drop-out, unreported

**Found by** a model's second reading of [a limit's argument](whole-feeds-that-look-damaged.md), and shown in a unit test.

**Cause.** Timestamps [are steadied](feed-sound-jitter-chopped.md) only once they have moved both ways, and each frame goes to ffmpeg as it comes. ffmpeg pads a step of over 10 ms with silence.

**Wrong guess.** That it is a limit, since a splice begins with the same bytes. That holds only for a swing that outlasts the slot's deadline, and the product should still say what it did.

**Fix.** When timestamps that have lain still move by over 5 ms, runs hold the sound back for up to 300 ms. If they move back, it is steadied from the start of the swing. Otherwise the move is followed as a splice, and the log says so.

**Cost.** At a splice, sound reaches ffmpeg up to 300 ms later. A longer wait would stall viewers of low-latency parts at every splice.

**Tests.** `TestAFirstSwingOfJitterThatSoonEndsLeavesTheSoundInPlace`, `TestSoundThatKeepsMovingOneWayIsHeldBackOnlyOnce`
