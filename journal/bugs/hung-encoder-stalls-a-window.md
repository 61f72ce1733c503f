# With one encoder hung and another site down, a short restart of the third encoder stalled live for a window

**Found by** a model-run record of clients' requests, in 5 of 5 runs. The third encoder was away for 7 s, and lag reached 18.5 s. `start=` playlists waited until the hung encoder returned.

**Cause.** A hung encoder was passed over only for a slot that was under three segments late, since all encoders may be starved otherwise. Slots that fell due while no encoder was punctual were later than that, and held the window until they left it.

**Fix.** Such a slot is given up too, once a site that lacks it has had a punctual encoder for 2 s and this one is still silent. That is the promises' rule for a healthy pair and a live slot.
Encoders that were starved or cut off together have those 2 s to come back together, and a slot that is older than the live window still waits.

**Measured.** In one run of that case on real processes, live was back 2.1 s after the third encoder, and `start=` playlists were served. On `794e05a` it took 12.9 s.

**Cost.** What a silent encoder alone has of the live window is lost if it returns over 2 s after another. That run had five gaps in each channel, and the one on `794e05a` four.

**Tests.** `TestAHungEncoderHoldsUpNoLiveSlotOnceAPunctualOneIsBack` and `TestASilentEncoderKeepsLateSlotsWhileItMayFollowOrTheyHoldUpNoWindow`
