# With one encoder hung and another site down, a short restart of the third encoder stalls live for a window (open)

**Found by** a model-run record of clients' requests, in 5 of 5 runs. The third encoder was away for 7 s, and lag reached 18.5 s. `start=` playlists waited until the hung encoder returned. Nothing was lost.

**Cause.** A hung encoder is passed over only for a slot that is under three segments late, since all encoders may be starved otherwise. Slots that fell due while no encoder was punctual are later than that, and hold the window until they leave it.

**Not fixed.** No change has been tried. Giving those slots up would lose what a starved encoder still has. A [short window](../short-window.md) could pass them.

**Test.** `TestAHungEncoderHoldsUpNoLiveSlotOnceAPunctualOneIsBack` is marked.
