# One missing picture costs a copied track its segment (open)

**Found by** the author of copied tracks. Status says so, and advises a steady rate. Tracks that are encoded from the same feed repeat a picture, and have no gap.

**Cause.** A segment is complete only with exactly its grid's frames, and a coded picture cannot be repeated without encoding.

A sender that counts pictures between keyframes, as `-g` does, is then out of step with the slots until the voters have stepped the anchor to meet its keyframes, which takes about 15 s.

**Not fixed.** The picture before could last twice as long. Stores would then have to judge a copy by its duration in place of its count of frames.

**Test.** `TestAMissingPictureCostsACopiedTrackNoSlot`, and `TestACopiedTrackComesBackAfterItsKeyframesMove`.
