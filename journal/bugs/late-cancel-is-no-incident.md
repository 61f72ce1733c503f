# `status --incidents` does not list a cancel that came too late (open)

**Found by** a model, in reading what [an earlier fix](late-cancel-not-reported.md) left, and shown in a test.

**How it shows.** A break airs though it was cancelled. Each store logs a warning, as the manual says, but `status` and the console show nothing.

**Cause.** Packagers make the list of incidents, and hear no cancels. A store's status does not have them either.

**Not tried.** Adding them to a store's status, and merging that into the list.

**Test.** `TestAStoresStatusShowsThatACancelledBreakHasAired` is marked. `TestACancelThatComesAfterItsBreakIsListedIsLoggedOnce` holds the warning.
