# In the slot in which two sites lost the primary, the backup could air though the third had the primary

**Found by** the full test run on a busy machine, in `primary-at-one-site`. The pictures of one slot were the backup's, and its sound the primary's.

**Cause.** The likely one, which a test of three stores reproduces: both sites said "no copy" before their encoders had filled the slot from the backup. A site that has said so offers its own copy at once,
lest the slot be given up. The two copies had the same bytes, so the two offers decided the slot.

**Fix.** While a better copy may still come, such a site does not make the second offer of the same bytes. One offer is enough to keep the slot from being given up.
If both have said "no copy", the second waits `repair_after` for the first's offer. Waiting longer was passed over, since the first may never get a copy.

**Test.** `TestSitesThatFillASlotAfterLosingItStillAwaitTheActiveInput`
