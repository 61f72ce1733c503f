# A channel that is given to another encoder loses what the first had not yet delivered (open)

**Found by** the model that built [the spool](../encoder-spool.md), and shown in a unit test. A site's store is away, and the channel moves to another of that site's encoders, by a drain or a mend. Slots that no other site has become gaps.
A model-run test showed it on real processes: a group's encoders were down for 17 s while its stores were, and were mended. All 20 spooled slots became gaps, and their files stayed.

**Cause.** An encoder sends only the channels that the plan gives it. A store hears one encoder for each channel, and the new one owes none of the old slots.

**Not built.** The old encoder would have to go on reporting what it owes, and the store to keep that apart from the new one's time and reports. An encoder would also have to open the spool of a channel that is no longer its own, and a store that starts to wait for that encoder's word. No fix has been tried.

**Test.** `TestAChannelThatMovesToAnotherEncoderKeepsItsBacklog` is marked, for the slots that the store had refused.
