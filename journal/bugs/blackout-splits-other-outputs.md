# One output's blackout starts DASH Periods on the others

**Found by** a model-run recording of a cluster under faults.

**Cause.** Stores keep one start of the live Period for all outputs, and move it whenever the presentation record's digest changes.

**Harm.** Two needless Periods for each blackout. Nothing is rewritten, but dash.js may drop a frame at each.

The digest also changed when stores noted a format, so every live MPD started a Period after its first segment, and one segment after each change of format. dash.js can stall if it joins just before one.

**Fix.** Packagers read the records. A Period starts on every output where keys or bitrates change, and on one output where its own blackout begins or ends. The bookmark has each output's last such edge.
Slots from before [version 4](../version-four.md) keep their Periods. We had thought that stores must work the edges out, but they only keep the bookmarks that packagers report.

**Cost.** A packager that starts serves a live MPD only once it has the records back to its bookmark.

**Tests.** `TestEveryBookmarkGivesAnOutputOnlyThePeriodsThatItNeeds` and `TestNoHistoryRewritesAManifestOrListsWhatIsNotServed`
