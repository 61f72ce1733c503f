# Control members that had restarted mended nothing for a minute

**Found by** a model-run record of clients' requests. Channels stayed at two sites for 54 to 62 s, against 3 to 8 s.

**Cause.** A member waits a minute for a node that it has never heard, since hosts do not all start at once after a power cut. It could not tell that from its own restart.

**Fix.** A node's report says how long it has been well, and whether that member's store has taken an earlier one. A spare that outlasted the member, or has run for a minute, takes channels at once.
On real processes the match was at three sites 3 s after its booking.

**Cost.** Two fields in each report, which earlier releases ignore. That a member forgot probations was [a bug of its own](restarted-member-forgets-probations.md).

**Test.** `TestAMemberThatStartsWaitsOnlyForHostsThatMayBeStartingToo`.
