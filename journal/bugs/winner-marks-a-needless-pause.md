# A store that had just started, and had the best copy, began a needless DASH Period

**Found by** the simulator, in seed 250001020648.

**Cause.** It had lost its votes, and offered 3 ms before its peers sent the older outcomes, so it took the slot for paused. A peer's unmarked offer usually corrects that, but both peers were black and made none.

**Fix.** A winner that would mark a slot gives the missing outcome `repair_after` to come.

**Cost.** After a real pause, contested slots that are not overdue are that much later.

**Test.** `TestAWinnerGivesAMissedOutcomeTimeToComeBeforeItMarksAPause`.
