# A restarted encoder that started its slot again lost it if two chunks swapped

**Found by** a model-run test of the fix that keeps two encoders' frames out of one copy, which had caused it. An encoder restarted after two chunks, and sent the whole slot again in the order 0, 2, 1, 3, 4.
Every request got 200, and the slot was a gap.

**Cause.** A copy that had replaced another encoder's took no parked run on trust, since nothing said who had sent that run, or when.

**Fix.** A parked run keeps its sender, and which copy was the newest when it came. One that came after the copy began is trusted if it came on the connection that opened it. Trusting more [mixed frames](dead-encoders-chunk-joined.md).

**What stays.** A run that came before the slot began again may be the earlier encoder's. It never carries the new copy on, and if it differs from it, later requests must overlap. That now holds only for [uploads that name no run](replacements-last-chunk-distrusted.md).

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.
