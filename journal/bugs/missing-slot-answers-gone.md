# A slot that one region had expired and another only lacked answered 410

**Found by** a model's reading of the archive's code. The second may be unmounted, and 410 tells viewers and caches that it will never come back.

**Cause.** One region's "expired" outweighed another's "not found".

**Fix.** It is expired only if every region says so. Otherwise it answers 503.

**Cost.** None known; not measured.

**Test.** `TestWhatOneRegionHasDeletedAndAnotherOnlyLacksHasNotExpired`.
