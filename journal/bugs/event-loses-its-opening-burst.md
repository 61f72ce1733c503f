# An event lost the first seconds of a push from a live source

**Found by** a model tester, on real processes.

**How it showed.** ffmpeg opens with the seconds of a live source that it has probed. With `start_with_push`, the first 107 of 480 pictures were in no recording or clip.

**Cause.** The start went by when the first keyframe reached the gateway. The voters place a push by its newest picture, so the burst fell before the channel's first slot.

**Fix.** A gateway says how far a push is ahead of real time, and that counts towards its age. Encoders tell of a push once its gateway has watched it for 300 ms.

**Cost.** An event starts up to half a second later, and loses nothing by that. A push that is shorter starts none. A burst that takes longer to arrive is counted only in part.

**Test.** `TestAPushIsAsOldAsItsOpeningBurst`.
