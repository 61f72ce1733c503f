# Archiving changes the Periods of a match's last MPD, if publishing paused near its end

**Found by** a model-run test of manifests on real processes. Two sites' stores were down for 12 s. `final-manifest.mpd` had Periods 20, 21, 22, 24 and 27 until the match was archived, and then 0, 24 and 27. Its segments and their times did not change.

**Cause.** A slot that was made during a pause [starts a live Period](../pauses-in-dash.md), and archives do not keep that mark. They keep only [the one that shortens a window](archived-playlist-goes-back.md).

**Fix.** From format version 5, stores set a second mark, `PauseKept`, with that of a pause. Archives keep every mark that they are not told to drop, so the index has no new layout. Earlier recordings keep the Periods that they have had since they were archived.

**Cost.** If `recover` decides a slot again, regions' indexes can differ in this mark, as they can in its cues.

**Tests.** `TestAPeriodThatAPauseStartedOutlastsArchiving`.
