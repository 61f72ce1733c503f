# Filler was published as programme if the chunks of its segment came in separate requests

**Found by** a model-run test of the fix in [filler-published-in-parts](filler-published-in-parts.md). Three of a filler segment's four parts were served, in place of other sites' real pictures.

**Cause.** Only the first chunk has the `styp`, and each request kept its own count of filler frames.

**Fix.** The track remembers its last segments. A request with no `styp` of its own goes by those.

Restarts, and chunks that come before their `styp`, [followed later](filler-forgotten-in-a-restart.md).

**Cost.** Not measured.

**Test.** `TestFillerLastsAcrossTheRequestsOfItsSegment`.
