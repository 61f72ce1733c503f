# Subtitles that were sent early were lost at a move, with no fault

**Found by** a model-run test of moves. With subtitles sent 8 s early, the first 2 slots after the move had no words, and with 20 s the first 8.

**Cause.** The old store held them until their time. By then it had lost its seat, and `Complete` dropped them without an error.

**Fix.** That of [a slot that an old store confirmed](old-store-drops-confirmed-slot.md): a store keeps and lends any copy that it completes. On real processes two runs lost nothing.

**Cost.** As there.

**Test.** `TestACopyConfirmedInAMembershipThatWasLostIsPublished`, whose store hears of the move between a copy's beginning and its completion.
