# Filler was published as programme if the chunks of its segment came in separate requests

**Found by** a model-run test of the fix in [filler-published-in-parts](filler-published-in-parts.md). Three of a filler segment's four parts were served, in place of other sites' real pictures.

**Cause.** Only the first chunk has the `styp`, and each request kept its own count of filler frames.

**Fix.** The track remembers its last segments. A request with no `styp` of its own goes by those.

**What stays.** That is in memory. Chunks that come before their `styp`, or after a restart of the store within their segment, cannot be told from programme.

**Cost.** Not measured.

**Test.** `TestFillerLastsAcrossTheRequestsOfItsSegment`.
