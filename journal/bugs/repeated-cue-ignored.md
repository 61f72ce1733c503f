# A break that was restored was lost, and one that was cancelled twice aired

**Found by** a model-run test of feeds on real processes. A break that was moved and then moved back also aired at the wrong time.

**Cause.** Encoders and stores dropped a cue with the bytes of an earlier one, whatever had come between.

**Fix.** [Every hearing is kept](../cues-by-input.md). A repeat is a new word if another cue for its event was sent since its last hearing.

**Cost.** A store saves each repeat, and passes it on. Lockstep's encoders state one in 2 s at most.

**What failed.** At first any later hearing restored a break. An encoder that was paused dates old cues late, and its cancel then came after the splice. A repeat now restores nothing once it is due.

**Tests.** `TestSignalsBecomeBreaks`. Its case "a cancel" had demanded that a cue sent after its cancel be ignored. It now has a cue that was sent before the cancel and is heard after it.
