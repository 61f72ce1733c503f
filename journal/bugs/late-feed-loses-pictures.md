# A feed that does not conceal loses pictures if it stalls and stays late (open)

**Found by** trying [a late sender](late-sender-loses-pictures.md) on an ordinary feed with no backup.

**Cause.** The feed begins a new time base. The old one's last slot is short, and the new anchor starts only with the first slot that lies wholly in the new one.

**Not fixed.** Starting the runs from the keyframe before, as a feed that conceals does, still lost 25 to 90 pictures at 25 a second, in 24 cases on a fake clock.
The voters would also have to start the anchor at the first picture of the short slot.

**Test.** `TestALateFeedThatDoesNotConcealLosesNoPicture`. With a stall of 3 s it loses 75 pictures.
