# A primary that lacked one track never returned, though the backup lacked more

**Found by** a model-run test of feeds on real processes. The ladder had three languages, the primary two and the backup one. After the primary stopped for 4 s, the second language was a gap for good.

**Cause.** Since the fix for [a lossy primary](lossy-primary-shuts-out-the-backup.md), only a whole primary could return.

**Fix.** The primary's faults count against it only while some site has the backup whole.

**Cost.** Two faulty inputs were not compared, until [a later fix](faulty-inputs-are-not-compared.md).

**Test.** `TestAFaultyPrimaryReturnsIfTheBackupIsFaultyToo`.
