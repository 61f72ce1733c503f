# Nothing expired while no channel was on air

**Found by** a model's review of the manual's limits.

**Cause.** Only decided slots moved the deletion mark.

**Fix.** Once every channel that has started is archived, two packagers' clocks and the leader's move it.

**Cost.** Three clocks that were wrong together could delete early, until nodes [counted time themselves](../steady-time.md).

**Test.** `TestRecordingsExpireWithNothingOnAirButNotByOneClock`.
