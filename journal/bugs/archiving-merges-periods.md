# Archiving changes the Periods of a match's last MPD, if publishing paused near its end

**Found by** a model-run test of manifests on real processes. Two sites' stores were down for 12 s. `final-manifest.mpd` had Periods 20, 21, 22, 24 and 27 until the match was archived, and then 0, 24 and 27. Its segments and their times did not change.

**Cause.** A slot that was made during a pause [starts a live Period](../pauses-in-dash.md), and archives do not keep that mark. They keep only [the one that shortens a window](archived-playlist-goes-back.md).

**Fix.** An index has room for every mark, and now keeps that of a pause if the slot's presentation record is of version 5. Earlier slots are archived as before, so that every packager writes the same bytes,
and their recordings keep the Periods that they have had.

**What failed.** A second mark, set by the stores, would have spared the recorder the record. But marks have no free bit, and the one that was taken belonged to `TracksTurned`. The simulator showed it as lost slots after a pause.

**Cost.** If `recover` decides a slot again, regions' indexes can differ in this mark, as they can in its cues.

**Tests.** `TestAPeriodThatAPauseStartedOutlastsArchivingAndItsOwnStart` and `TestAnIndexHasTheMarkOfAPauseOnlyFromTheVersionThatKeepsIt`.
