# Trailing pictures are published without their break if no peer knew that they were owed (open)

**Found by** a model, in [the fix for a restart](trailing-cue-lost-in-a-restart.md). The runs that showed it on real processes were of the part that is fixed.

**How it shows.** One site alone has pictures, which trail the sound and carry the cues. It is out of reach from before it is owed a slot's pictures until after that slot's sound is decided,
or its peers restart while it is away. It is back in time to deliver them. A short break in that slot is not listed, and a cancel comes too late.

**Cause.** The other two know of nothing to wait for, and a decided break never changes.

**Not fixed.** They would have to keep the sound back for any site that they cannot hear. [An attempt of that kind](trailing-cue-outvoted.md) left the sound unsaved until the deadline when no site had pictures, and was taken out.

**Fixed in part.** A site with no sound [said too little of what it was owed](pictures-only-site-owes-too-little.md), so that a short restart was enough.

**What to do.** Feed pictures to two sites, or send cues ahead of their time by more than the pictures trail.

**Test.** `TestABreakInTrailingPicturesIsListedThoughNoPeerKnewThatTheyWerePending` is marked.
