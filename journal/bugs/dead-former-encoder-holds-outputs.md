# After an outage, DVR and delayed outputs wait five minutes for a dead encoder that once had the channel (open)

**Found by** the model that fixed this [for a drained encoder](stopped-encoder-blocks-outputs.md). It is left by [the wait for a moved channel's backlog](moved-channel-loses-its-backlog.md). Live does not wait, and nothing is lost.

**Cause.** A store that starts cannot know whether that encoder has the outage's slots on its disk, since the plan does not record when it lost the channel.

**Not built.** Recording that would be a new stored format. A shorter wait would lose the backlog again. Draining the dead encoder avoids it.

**Test.** `TestADeadFormerEncoderHoldsUpNoOutput` is marked. It fails if the slots are still open after `wait_for_site`.
