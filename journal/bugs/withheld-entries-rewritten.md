# A withheld track's listed gaps got another key and init segment when its key came

**Found by** a model-run test that added an HD track while the key server was down. It came with [the fix that withholds such a track](track-under-a-lesser-key.md).

**Cause.** Gaps that open a live window take the map of the media after them, and a withheld track has none at first.

**Fix.** A withheld segment has a map of its own, which follows from its record alone.

**Cost.** One more `EXT-X-MAP` and `EXT-X-KEY` where the media begins, and at each rotation before it.

**Test.** `TestWithheldEntriesStayAsListedWhenTheirTracksKeyComes`.
