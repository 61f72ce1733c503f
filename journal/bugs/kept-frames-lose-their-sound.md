# After a head end's restart, the frames that waited for an anchor lost their sound

**Found by** restarting an ffmpeg that fed three sites, while two stores were away.

**How it showed.** The anchor took 9 s. The three slots that the encoders had kept were published with pictures, and with gaps for sound.
With all stores up, two restarts cost one slot of sound each.

**Cause.** A loss ends a run, and the packet counters of a restarted multiplexer show one. The next keyframe should start another run, but runs start at most every 250 ms.
That was measured by the encoder's clock, and kept frames are all handled in one instant. So any loss among them cost all the rest of its stream.

**Fix.** Runs are spaced by when their keyframes arrived.

**Test.** `TestALossAmongKeptFramesCostsOnlyItsOwnSlot`.
