# A site's own encoding can air out of place if its timestamps are wrong from the start (open)

**Found by** the model that fixed [the same fault after a jump](recoded-site-out-of-place.md). It takes timestamps that are under 10 s from the others' when the site's store first sees the feed, which includes a store that has just taken the channel over.

**Cause.** Different encodings share no bytes, so the difference passes for a delay.

**Not fixed.** Refusing it would keep every site off air whose own encoder is over a second slower. Comparing decoded pictures across slots could tell the two apart, and was not tried.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothing` is marked. It fails if the other sites lose a slot, or a copy is off by more than the timestamps.
