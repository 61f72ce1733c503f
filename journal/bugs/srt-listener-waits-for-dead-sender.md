# An SRT listener did not take a restarted sender for 5 s

A model-run test killed an ffmpeg sender and started it again. Its call timed out, and it gave up.

**Cause.** The listener took one call, and no other until that connection had timed out.

**Fix.** It takes up to eight calls, and passes on one caller's bytes until that one has been silent for half a second.

**Cost.** A second sender is now connected and ignored, where its call went unanswered.

**Test.** `TestASecondCallerTakesOverOnlyFromOneThatIsSilent`
