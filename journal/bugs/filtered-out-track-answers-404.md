# A track whose new bitrate failed an output's filter turned 404 there

**Found by** a model-run test of [the fix for ended tracks](ended-track-answers-404.md), on real processes. Its live playlist answered 404 one window after the change. No player stalled in that run.

**Cause.** A playlist went on as gaps only if the ladder had ended its track.

**Fix.** It also does once a change of bitrate has taken the track out of the filter. It costs nothing.

**Test.** `TestThePlaylistOfATrackThatAFilterHasEndedGoesOnAsGaps` fails without the fix. The fix was not run on real processes.
