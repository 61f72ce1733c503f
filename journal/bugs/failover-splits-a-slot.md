# A failover left a gap if sound and pictures stopped in different slots

**Found by** a model-run test of feeds on real processes. Its sound trailed the pictures by 0.6 s, and the channels had parts.

**Cause.** The backup fills only slots of which the primary has made no track.

**Fix.** While the other input stands ready, a slot's last frames wait until all of its streams have come. If the input breaks first, it gives up every track of that slot.

**Cost.** On such a channel, a track is complete only once the slot's last stream has arrived. The change in lag was not measured.

**Tests.** `TestAFailoverLosesNothingThoughSoundAndPicturesStopInDifferentSlots`.
