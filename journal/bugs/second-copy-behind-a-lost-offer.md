# A slot stayed undecided for good if a site's offered copy went bad and it had another

**Found by** the simulator, in seed 7100904, during a model-run check of another fix. It was not shown on real processes.

**How it showed.** A site offered its copy, which then failed its check. It fetched other bytes that a store which had just joined was lending. 72 s after the last fault the slot was still open, and the archives waited behind it.

**Cause.** An offer cannot be taken back, so the site could not offer its second copy. And it said that its offer was lost only if it had no copy at all. Its peers went on asking for bytes that were gone, and never for those that were lent.

**Fix.** A site that lacks what it offered, and has other bytes, says so and lends those. Peers no longer fall back on an offer that is lost.

**Cost.** None known. The messages are as before.

**Test.** `TestASiteWhoseOfferedCopyHasGoneBadLendsItsOther`, in which the second copy is the encoder's, fails without the fix. The seed passes with it.
