# A blackout changed the init segment of listed IMSC segments

**Found by** a model-run test of viewers and outputs.

**Cause.** `Hide` made a text track's blank segment name an init segment, as a slate does. A playlist took its `EXT-X-MAP` from its first row.

**Fix.** Text names none, since it has one init segment for life. It costs nothing.

**Test.** `TestNoHistoryRewritesAManifestOrListsWhatIsNotServed`
