# Captions vanished with the one track that declared them

**Found by** a model-run test of viewers and outputs. A filter did it, and so did ending that track.

**Cause.** Only listed tracks were asked for `captions`.

**Fix.** A track speaks for all from its start, listed or not. A Period goes by its own first slot, so a later track does not rewrite it. It costs nothing.

**Test.** `TestNoHistoryRewritesAManifestOrListsWhatIsNotServed`
