# A replacement encoder's whole slot is confirmed and not used, if the one before died just before its last request (open)

**Found by** a model-run test of [the fix for a dead encoder's late chunk](dead-encoders-chunk-joined.md), which caused it. With one site fed, 13 of 13 such slots were gaps, and none before that fix.

**How it shows.** The encoders use a connection for each request, and several requests for a slot. The replacement sends all of the slot in order, and gets 200 for each. The slot is a gap unless another site has it.

**Cause.** Its last request starts just where the dead encoder's would have, and nothing in it says whose it is. It waits for a proof that never comes.

**Why the fix stays.** Without it, 4 of 28 such segments had two encoders' frames, and did not decode as either.

**Left to try.** Taking the request once the replacement has gone on to its next slot, and no other version of those frames has come. That has not been built.

**Test.** `TestAReplacementWithAConnectionForEachRequestCompletesItsSlot` is marked.
