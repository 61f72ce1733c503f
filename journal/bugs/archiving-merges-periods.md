# Archiving changes the Periods of a match's last MPD, if publishing paused near its end (open)

**Found by** a model-run test of manifests on real processes. Two sites' stores were down for 12 s. `final-manifest.mpd` had Periods 20, 21, 22, 24 and 27 until the match was archived, and then 0, 24 and 27. Its segments and their times did not change.

**Cause.** A slot that was made during a pause [starts a live Period](../pauses-in-dash.md), and archives do not keep that mark. They keep only [the one that shortens a window](archived-playlist-goes-back.md).

**Not tried.** A fix needs the mark in the archives' indexes, which changes what they store. Ignoring pauses in the last MPD would only move the change to the moment at which viewers are playing it.

**Test.** `TestAPeriodThatAPauseStartedOutlastsArchiving` is marked, for a Period that starts with the rows before the pause.
