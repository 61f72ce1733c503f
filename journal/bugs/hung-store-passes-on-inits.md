# A store with a hung disk made its peers wait for it whenever its encoder resent an init segment

**Found by** a model-run test of a hung disk, with 1 s segments. Each gap was listed 4.3 to 5 s after its slot's end. `1de96a6f` took 2 s.

**Cause.** The fix that lets such a store lend its only copy sent every init segment past the stuck write, with or without a loan. Its peers then heard it again, and never presumed it down.

**Fix.** An init segment goes ahead only while the store is lending. A peer that lacks the one of a loan asks for it.

**Cost.** One round trip, for a loan with a new init segment.

**Tests.** `TestAStoreWhoseWriteHangsIsSilentWithNothingToLend` and `TestAStoreWhoseWriteHangsLendsACopyWithANewInitSegment`.
