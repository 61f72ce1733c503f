# An SRT listener did not take a restarted sender for 5 s

A model-run test killed an ffmpeg sender and started it again. Its call timed out, and it gave up.

**Cause.** The listener took one call, and no other until that connection had timed out.

**Fix.** It takes up to eight calls, and passes on one caller's bytes until that one has been silent for half a second.

The first version left every caller connected. A second test stalled the right sender for 0.8 s, and another programme took the channel for good. Now the oldest caller
that speaks has the floor, and any that has spoken beside it is disconnected.

**Cost.** A second sender is connected and then dropped, where its call went unanswered. One that first calls during a stall is heard until the stall ends.

**Test.** `TestASecondCallerTakesOverOnlyFromOneThatIsSilent`
