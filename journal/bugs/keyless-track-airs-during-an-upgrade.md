# Until an upgrade is complete, a track with no key of its class goes out under another's (open)

**Found by** a model-run test of the upgrade from `1de96a6f`, which has this fault at all times.

**Cause.** An older packager would list a track that stores withhold, so they withhold none until [the gate](../version-four.md) opens. `status` and an alert say so, and the API adds no track to a protected channel meanwhile.

**Tried.** Having the channel wait for the key. That stopped every track of a channel that had been on air.

**Test.** `TestNoTrackIsWithheldWhileAnEarlierReleaseWouldListIt`. Only the slots before the gate opens are marked.
