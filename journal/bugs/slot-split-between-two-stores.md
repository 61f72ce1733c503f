# A slot is lost at a site whose encoder turns to another store within it (open)

**Found by** a model, in listing what [the fix for slots that are passed on](confirmed-subtitles-and-passed-slots-lost.md) leaves. It was also run on real processes.

**How it shows.** During a move an encoder sends the start of a slot to the old store, and the rest to the new one. Both answer 200, and the site has no copy. If no other site has one, the slot is a gap.

**Cause.** A store passes on only whole slots. Each half is synced, but at a store that never sees the other.

**What was built.** Remnants for slots that are passed on. They keep a slot through a restart of either store, and do not bring two stores' halves together.

**Not built.** Passing remnants on. It needs a new request between stores, which the old one could not rely on during an upgrade, and the owner would have to tell two encoders' frames apart without their connections. It has not been tried.

**What to do.** Turn an encoder to its new store between segments, or have it start the slot again there.

**Test.** `TestAnEncoderMayTurnToItsNewStoreWithinASlot` is marked.
