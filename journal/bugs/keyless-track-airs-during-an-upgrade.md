# Until an upgrade was complete, a track with no key of its class went out under another's

**Found by** a model-run test of the upgrade from `1de96a6f`, which has this fault at all times.

**Cause.** An older packager would list a track that stores withhold, so they withheld none until [the gate](../version-four.md) opened. One dead packager could keep it shut for days.

**Fix.** Upgraded stores give the class an empty key at once. The older release reads that entry, takes it before any other class's, and cannot encrypt with it.
Until the gate opens, new packagers do just as it does: they list the track, and answer 503 for its segments. So the releases' manifests agree, and neither serves the track.

**Tried.** Having the channel wait for the key. That stopped every track of a channel that had been on air.

**Cost.** Players must fall back to another rendition by themselves until the gate opens.

**On real processes,** with one packager of each release, the 4K track answered 503 in both from the moment that two stores were upgraded. Their manifests were equal, and the track came back with its key. Two older stores decide without the third, so nothing can act sooner.

**Tests.** `TestAKeylessTrackIsAGapOnEitherSideOfTheGate`, `TestBeforeTheGateOpensAKeylessTrackIsListedButNotServed`
