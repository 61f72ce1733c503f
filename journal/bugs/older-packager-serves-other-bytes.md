# A packager of `1de96a6f` behind upgraded stores serves other bytes at some URLs

**Found by** reading, by the models that wrote the fixes for [Main 10 slates](slate-drops-to-8-bits.md) and [pictures of over 42 slices](many-slices-do-not-decrypt.md), which caused it. It breaks promise 2. It has not been run on real processes.

**Cause.** Packagers make both kinds of segment themselves. An upgraded store asks for the new form at once, by a box in the init segment or a flag in the record. An older packager passes over both, and makes the old form.

**Fix.** Stores write neither until [version 4 of the gate](../version-four.md) is open. Nor do they make a keyless track a gap before then, since an older packager would list it.
We first had the channel wait for the key. A model-run test of the upgrade showed that this stopped every track of a channel that `1de96a6f` had kept on air.
Meanwhile such a track is [listed and not served](keyless-track-airs-during-an-upgrade.md).

**Cost.** The older faults last until the last store or packager is upgraded.

**Test.** Such a packager [can no longer take part](../oldest-peer.md), which `TestAnEnvelopeOfAReleaseBeforeTheOldestPeerIsRefused` checks.
