# The scrub of a large store checked a twelfth of the copies that were at two sites only

**Found by** a review of the promises. The manual admitted it as a limit.

**Cause.** It read 8 MiB a second whatever the store wrote.

**Fix.** Those copies are read as fast as the store's channels make them, up to 256 a second. No rate closes the case: a block can go bad just after its check,
and if the other copy is then destroyed before an archive has it, the bytes are nowhere. Promise 2 pays for two copies. The store goes on, and counts the copy
as a suspect in `/healthz`.

**Cost.** With differing encoders or a site down, the disk is read about as fast as it is written. Not measured.

**Test.** `TestCopiesAtTwoSitesOnlyAreScrubbedAsFastAsTheyAreMade`.
