# After an upgrade, a young archive reported a shortened retention though nothing had changed

A model-run test of the upgrade saw the warning.

**Cause.** The first release recorded no retention. An archive that had recordings and had deleted none was taken to keep them for ever.

**Fix.** The file's retention is in force at once unless it would at once delete something.

**Cost.** None.

**Test.** `TestAnArchiveFromBeforeClaimsWaitsOnlyForARetentionThatWouldDeleteSomething`
