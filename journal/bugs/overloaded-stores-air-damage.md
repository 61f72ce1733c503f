# Overloaded stores could air damage that its site could not see

**Found by** a model, in reading what [an earlier fix](damage-of-the-same-size-airs.md) left, and shown in a test. It was not run on real processes.

**How it shows.** One site's copy is damaged, and shows no fault. The other two encoders are over a segment behind with their uploads, and the damaged copy is published.

**Cause.** Their stores ask them to hold back a slot that another site has offered. So no second payload is stated during [the wait for one](overload-cuts-the-check-short.md).

**Tried.** Holding back no copy until two sites have stated the same payload has every site upload its backlog. That made 2 of 3,900 seeds late, which were on time without it.

**Fix.** Progress reports carry the evidence of copies that are held back, and a store asks for a copy that beats another. A feed's copy that has come back from the spool has no evidence to send ahead, so it is not put off.

**Tests.** `TestDamageThatOneSiteCannotSeeLosesOnOverloadedStores`, `TestReportsHaveTheEvidenceOfCopiesThatAreHeldBack` and `TestAFeedsCopyIsPutOffOnlyIfItsEvidenceCanGoAhead`.
