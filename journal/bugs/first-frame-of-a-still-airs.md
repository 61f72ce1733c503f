# If two sites cut to the same still picture at a slot's last frame, that frame airs (open)

**Found by** a model's check of the manual's limits.

**Cause.** A picture is frozen from its first repeat, which is in the next slot. Until then the two sites agree, and outvote the third.

**Considered.** Measuring and fingerprinting one frame past the slot would show it. That holds every slot back by up to a frame, and counts a loss in the next slot against this one. It has not been tried.

**Test.** `TestAStillPictureThatBeginsAtASlotsLastFrameCountsInThatSlot` is marked.
