# Encoders that were all cut off from their stores for over a minute lost the whole outage, though they still had it

**Found by** a model-run test with links that held their bytes. A cut of 45 s left no gap. One of 70 s left 34 on each channel, and one of 90 s left 44.

**Cause.** A store gave up an encoder that was silent with its connection open after a minute. The encoder keeps its segments for three.

**Fix.** The store waits three minutes.

**What is left.** A longer cut still loses all of it, and not only what is older than `keep`. A cut that closes the connections looks like the encoders' death, and gives gaps at once.

**Cost.** If two or three sites' encoders vanish without a word and no other is on time, publishing pauses for three minutes, not one, before gaps or the slate are listed.

**Test.** `TestEncodersThatAreAllCutOffAreWaitedForWhileTheyKeepTheirSegments` fails without the fix. The tester's cut of 90 s leaves no gap on real processes.
