# `archive salvage` takes a packager of `1de96a6f` to have no copy

**Found by** a model, in reading [the fix that names silent packagers](salvage-hides-a-silent-packager.md), and shown in a test. It was not run on real processes.

**How it shows.** During an upgrade, both saved copies of a segment are lost, and only a packager of `1de96a6f` still has it from serving viewers. Salvage calls the segment lost, and does not name that packager.

**Cause.** That release has no route for what it holds, and answers 404. So does a packager that has looked and has no copy.

**Not tried.** No fix has been tried. The two answers have different bodies, so salvage could name such a packager among those that did not answer.

**Closed** by refusing to salvage while the version gate still admits that release.

**Test.** Such a packager [can no longer take part](../oldest-peer.md), which `TestAnEnvelopeOfAReleaseBeforeTheOldestPeerIsRefused` checks.
