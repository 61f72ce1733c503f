# A channel that was given to another encoder lost what the first had not yet delivered

**Found by** the model that built [the spool](../encoder-spool.md), and shown in a unit test. A site's store is away, and the channel moves to another of that site's encoders, by a drain or a mend. Slots that no other site had became gaps.
A model-run test showed it on real processes: a group's encoders were down for 17 s while its stores were, and were mended. All 20 spooled slots became gaps, and their files stayed.

**Cause.** An encoder sent only the channels that the plan gave it. A store heard one encoder for each channel, and the new one owed none of the old slots.

**Fix.** The former encoder keeps the channel until its backlog has gone, and opens that spool when it starts. Its progress reports are flagged, and the store takes only their pending slots and cues.
A channel stays in the share of every group whose encoders have had it. A store that starts waits for each of those encoders to speak: 3.5 s for live slots, and `wait_for_site` for older ones that no other site has.
All this begins with version 4 of the gate, since an older store would take the former encoder for the present one.

**Not chosen.** Naming the former encoders in the plan would be a new stored format. Waiting for all of a site's encoders would link each to every store.

**Cost.** Encoders' shares do not shrink until a channel is archived, and they post to those channels' stores. If one of them stays down while a store restarts, and is [not drained](stopped-encoder-blocks-outputs.md), archives and DVR and delayed outputs wait `wait_for_site` for the outage's gaps.
The store does not sort a former encoder's backlog, so all of it is uploaded.

**Tests.** `TestAChannelThatMovesToAnotherEncoderKeepsItsBacklog`, `TestAnEncoderThatStartsWithoutAChannelSendsWhatItHadSpooled`, `TestAFormerEncodersBacklogIsWaitedFor`, `TestAFormerEncoderThatHasYetToStartIsWaitedForAsAnAbsentSite` and `TestAChannelStaysInTheShareOfAnEncoderThatHasHadIt`.
On real processes, the run that found it now has no gap and leaves no file. Nor has one with a feed and parts, in which borrowed encoders lost the channels and started over 10 s after the stores.
