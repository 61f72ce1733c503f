# A few hundred requests for cut segments take a packager to twice its allowance

**Found by** a model tester, who asked for the 595 segments that rewinds into one break list. The packager reached 2,512 MiB of the 1,280 allowed.

**Cause.** Cuts were made in a pool of 8,192 jobs with no bound in bytes or processors, and each held several copies of its segment. Each rewind had its own names for the same bytes, and each name was made apart.
Assembled segments, the rows of manifests that waited to be rendered and the media of thumbnails had no bound in bytes either, and nor had live reads, joins and encryptions.

**Fix.** All of them [work in lanes](../lanes-and-blocks.md). A job takes room for its segments before it reads them, and copies them only while it has a processor. It stops there if its viewer has cancelled. Names that stand for the same bytes share them.
Slates and I-frames are small, and wait for nothing while they hold their bytes, so they need no room.
Live reads may have half of `cache` under way, and joins and encryptions a quarter, but at least 128 MiB each. Those of rewinds have 192 MiB each.

**Cost.** A rewind's cut that finds no room within 1.5 s is refused with 503. A viewer that closes an HTTP/1 connection is not noticed, so its cut may still be made.

**Tests.** `TestRewindsHoldFewCutsAtOnceAndNoLiveCutWaitsForThem`, `TestACutIsNotMadeOnceAllItsViewersHaveLeft`, `TestLiveReadsAndEncryptionsHoldABoundedNumberOfBytes` and `TestRewindsIntoOneBreakShareItsSegments`.
