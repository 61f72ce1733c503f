# One output's blackout starts DASH Periods on the others (open)

**Found by** a model-run recording of a cluster under faults.

**Cause.** Stores keep one start of the live Period for all outputs, and move it whenever the presentation record's digest changes.

**Harm.** Two needless Periods for each blackout. Nothing is rewritten, but dash.js may drop a frame at each.

**Not fixed.** The bookmark needs a start for each blacked-out output, which stores can work out only from records' contents. Published Periods must keep their starts, so that needs a new version of outcomes.

**Test.** `TestNoHistoryRewritesAManifestOrListsWhatIsNotServed`
