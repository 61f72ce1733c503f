# Trailing pictures are published without their break if no peer knew that they were owed (open)

**Found by** a model, in [the fix for a restart](trailing-cue-lost-in-a-restart.md). A model-run test showed it on real processes, 6 times of 6.

**How it shows.** One site alone has pictures, which trail the sound and carry the cues. It is out of reach from before it is owed a slot's pictures until after that slot's sound is decided,
or its peers restart while it is away. It is back in time to deliver them. A short break in that slot is not listed, and a cancel comes too late.

A restart of 0.3 s is enough if that site gets no sound, and the kill falls in about 200 ms of the slot: 11 times of 12.

**Cause.** The other two know of nothing to wait for, and a decided break never changes. By the code, a site with no sound
says too little of what it is owed: that ends two slots past its own clock, which follows the trailing pictures.

**Not fixed.** They would have to keep the sound back for any site that they cannot hear. [An attempt of that kind](trailing-cue-outvoted.md) left the sound unsaved until the deadline when no site had pictures, and was taken out.

**Left to try.** For the site with no sound, counting what it is owed from its peers' time.

**What to do.** Feed pictures to two sites, or send cues ahead of their time by more than the pictures trail.

**Test.** `TestABreakInTrailingPicturesIsListedThoughNoPeerKnewThatTheyWereOwed` is marked.
