# `recover` claimed changes that it lacked, and deleted bookings for want of evidence

**Found by** a model-run test of restores and rebuilds.

**How it showed.** It said that only changes after a revision were lost. An earlier ladder was gone, and an ad break that was repeated under one key was booked twice. A booking that had gone to an outside encoder was deleted if only encoders had that change.

**Cause.** A share was taken for the whole plan at its revision.

**Fix.** `recover` names the revisions that it has only from shares, and what those lack. It also names the regions whose packagers cannot say how far they had recorded.
Encoders now keep the records of deleted channels, so a cancellation is a fact in their share, and what they lack says nothing. A channel that the newest topology no longer allows is archived, or named in the history.

Receipts and ladders were [put in shares later](recover-loses-keys-and-ladders.md).

**Tests.** `TestConfirmedChangesSurviveAppliesAndRecoveries`, `TestARecoveryTakesWhatOnlyEncodersHave` and `TestARegionWhosePackagersHaveNewFoldersIsNamed`.
