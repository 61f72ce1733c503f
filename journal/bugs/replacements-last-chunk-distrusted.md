# A replacement encoder's whole slot is confirmed and not used, if the one before died just before its last request

**Found by** a model-run test of [the fix for a dead encoder's late chunk](dead-encoders-chunk-joined.md), which caused it. With one site fed, 13 of 13 such slots were gaps, and none before that fix.

**How it shows.** The encoders use a connection for each request, and several requests for a slot. The replacement sends all of the slot in order, and gets 200 for each. The slot is a gap unless another site has it.
So it is if two of its chunks swap, wherever the earlier encoder died.

**Cause.** Its last request starts just where the dead encoder's would have, and nothing in it says whose it is. It waits for a proof that never comes.

**Why the fix stays.** Without it, 4 of 28 such segments had two encoders' frames, and did not decode as either.

**What failed.** Two fixes were built, and [undone](waiting-chunks-mixed-or-lost.md). One took the request once a later slot had begun and half a segment had brought no second version. It mixed frames and lost slots that had been whole.
The other went by `mfhd` sequence numbers. It mixed frames when a third run of the encoder joined in mid-slot.
Any rule that takes this request also takes another encoder's that comes in its place with the same number, and so turns that gap into a segment with two encoders' frames.

**Closed by** [runs](../runs.md). A named run's chunks join only its own copy, so its slot is whole in any order and over any connections.

**The limit that stays.** It is as above for uploads that name no run. `D0-50 R0-50 R50-59` and `D0-50 R0-50 D50-59`, with a connection for each request, differ only in the last samples' bytes.
Taking the last request makes the second a mixed segment, which is published if no other site has a copy. The store keeps it on disk, and answers that the slot is "short so far".

**A second reading,** made by a model that did not write the proof. The limit holds. With no name, the two orders have the same requests, times, connections and sequence numbers, and a store does not decode samples.
One needs the last request taken and the other needs it refused. The answer says that the slot is short. A name that is used for two runs has the same limit.

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.
