# If both inputs are faulty, the primary airs even when it lacks more tracks (open)

**Found by** a model's review of the fix for [a primary that never returned](faulty-primary-never-returns.md).

**Cause.** The voters hear only whether an input is faulty. If the ladder has a language that neither input carries, both always are. A primary that then loses another track stays on air, though the backup has that track. Pinning the backup brings it back.

**Not fixed.** Each site would have to report which tracks an input lacks, apart from its losses.

**Test.** `TestTheInputThatLacksFewerTracksAirs` is marked. It fails if the pictures have a gap too.
