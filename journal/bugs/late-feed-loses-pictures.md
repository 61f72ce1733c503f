# A feed that did not conceal lost pictures if it stalled and stayed late

**Found by** trying [a late sender](late-sender-loses-pictures.md) on an ordinary feed with no backup. A stall of 3 s lost 75 pictures.

**Cause.** The feed begins a new time base. The old one's last slot is short, and the new anchor started only with the first slot that lay wholly in the new one.

**Fix.** The encoder tells the voters the first picture of the short slot. The new anchor starts with the slot that has that picture, and the runs start from the feed's past. Up to a segment is shown twice. See [joining time bases](../joining-time-bases.md).
Starting the runs from the past was not enough by itself: it still lost 25 to 90 pictures at 25 a second, in 24 cases on a fake clock.

**Tests.** `TestALateFeedThatDoesNotConcealLosesNoPicture` and `TestALateFeedLosesNoPictureWhereverItStalls`.
