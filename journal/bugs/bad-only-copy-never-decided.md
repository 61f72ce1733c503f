# With a site down, a bad block in an undecided only copy held its slot open, and stopped the archives

**Found by** a model-run test on real processes.

**Cause.** An offer cannot be taken back. Failed fetches count against a site only while the third is live, so the second site went on expecting the bytes.

**Fix.** A site says in its record's message that the bytes are lost, which steers timing and binds no vote. It says so after `wait_for_site` if its reads fail,
and after 30 s if they keep giving other bytes. A slot on which it has voted still waits for the third site, which may have made it final.

**Cost.** One byte in that message.

**Test.** `TestAnOfferedCopyThatHasGoneBadBecomesAGapAmongMedia`.
