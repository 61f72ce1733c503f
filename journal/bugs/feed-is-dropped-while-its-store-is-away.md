# A feed that waited for an anchor was lost if its own store was away too, or if it stopped

**Found by** model-run tests of the spool, and of the fix for [unanchored-input-is-dropped](unanchored-input-is-dropped.md). With stores down for about 35 s, up to 13 segments became gaps.

**Causes.**

- Only a store that found itself alone began a wait. Stores that returned together met first, and their first answer cut the kept feed to 12 s.
- An encoder that had restarted kept only 3 s of its feed for the store's first answer.
- A feed that had stopped asked for no anchor, and its sound counted as absent.

**Fix.** An encoder's report says how far back it holds an input for want of an answer. Its store waits for those slots from the first report on. Unread bytes are kept for 3 minutes or 120 MB, as frames are. Kept frames ask for an anchor whether or not more arrive.

**Not chosen.** Saving the anchor with the spool. A restarted encoder cannot tell alone whether the timestamps jumped while it was down.

**Cost.** Reports have a new field, which older stores skip. An encoder may encode a backlog that the other sites have already supplied.

**Tests.** `TestAFeedThatLacksAnAnchorWhileStoresAreDownLosesNoSlot` and `TestSlotsWhoseFramesWaitForAnAnchorAreNotGivenUpAsAllStoresReturn` fail without the fix. On real processes, a jump with two or three stores away costs the 2 segments at the jump, and a restart of the encoders costs none.
