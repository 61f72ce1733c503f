# A request for an ended low-latency channel's live playlist made all its recordings answer 410

**Found by** a model-run test of the archive, in five tries of five. It came with the fix of [ended-playlist-lists-expired](ended-playlist-lists-expired.md).

**How it showed.** With no retention at all, every `start=` manifest of an ended channel with parts answered 410 for up to 3 s after anyone had asked for its live playlist.
In the other order, an expired channel's live playlist answered 200.

**Cause.** A channel with parts has two states, one numbered in parts and one in segments. Both wrote to one note of what had expired, each in its own numbers.
The archives were also asked what they had deleted in segments' numbers, which they do not use.

**Fix.** The note is always in the archives' slots, and a range of segments is turned into those first.

**Cost.** None.

**Test.** `TestPartsAndSegmentsExpireTogetherWhicheverIsAskedForFirst`.
