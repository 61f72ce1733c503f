# After an outage, DVR and delayed outputs wait five minutes for a dead encoder that once had the channel

**Found by** the model that fixed this [for a drained encoder](stopped-encoder-blocks-outputs.md). It is left by [the wait for a moved channel's backlog](moved-channel-loses-its-backlog.md). Live does not wait, and nothing is lost.

**Cause.** A store that starts cannot know whether that encoder has the outage's slots on its disk, since the plan does not record when it lost the channel.

**Fix.** In [the record of former holders](../former-holders.md), the next encoder states the slot from which it makes the channel. Only earlier slots wait for the dead one, until an operator releases it.

**Tests.** `TestADeadFormerEncoderHoldsUpNoOutput` and `TestAnEncoderSaysFromWhichSlotItHasTakenAChannelOver`.
