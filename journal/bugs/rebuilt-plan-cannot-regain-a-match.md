# After a rebuild from an old copy of the plan, a recorded match or a decided end could not be put back

**Found by** a model-run test of restores and rebuilds.

**How it showed.** Both archives had a match that answered 404, and booking it again was refused for its past start. Another had ended, but stayed open in the plan.

**Cause.** The rules for changes refuse the past. Stores were asked for an earlier end only after an extension.

**Fix.** A recovery notes in the history from when it may have lost changes. An admin can book again a match of that time, which then comes back archived. After a recovery the leader asks for every channel's end, first every 2 s and in the end hourly.

**Not chosen.** Taking any booking in the past for a recording. A mistyped day would then be accepted, and never air.

**Tests.** `TestAMatchThatARecoveryLostIsPutBackByBookingItAgain` and `TestThePlanGetsAnEndThatARecoveryLost`.
