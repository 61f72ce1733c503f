# `status --incidents` does not list a cancel that came too late

**Found by** a model, in reading what [an earlier fix](late-cancel-not-reported.md) left, and shown in a test.

**How it shows.** A break airs though it was cancelled. Each store logs a warning, as the manual says, but `status` and the console show nothing.

**Cause.** Packagers make the list of incidents, and hear no cancels. A store's status does not have them either.

**Fix.** Stores already told of some incidents, and now tell of the kind `cancel`. Each keeps a channel's last 64.

**Tests.** `TestEveryStoreReportsThatACancelledBreakHasAired` and `TestACancelThatComesAfterItsBreakIsListedIsLoggedOnce`.
