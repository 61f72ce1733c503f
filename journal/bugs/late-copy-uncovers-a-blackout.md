# Late copies uncovered a blackout in a clip of what viewers get

**Found by** a model, on real processes. `c35a30af` has the same code.

**How it showed.** `clip --origin --config` across a blackout had 14 s of the programme, where every site's media had come late. The rest of the blackout was a gap, as the manual says. Viewers' own playlists had the slate throughout.

**Cause.** A clip took every slate for a gap, and filled it.

**Fix.** A playlist flags the slate that stands for lost media, and not that of a blackout. Only a flagged one is filled. The plan's list of blackouts would not do, since it drops those that are a day old.

**Test.** `TestALateCopyUncoversNoBlackoutInAClipOfWhatViewersGet`
