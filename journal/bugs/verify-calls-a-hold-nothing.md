# `archive verify` said "nothing is recorded" of an ended channel that a hold kept

**Found by** a model's reading of `verify`.

**Cause.** The first line described only what lies after the mark of expiry.

**Fix.** It says how far the channel has expired, and counts what is left.

**Cost.** None known.

**Test.** `TestVerifyDoesNotSayThatNothingIsRecordedOfAChannelThatIsHeld`.
