# `check` blamed a match that had been archived

**Found by** a tester, who ended a match early while `check` ran for three more minutes.

**How it showed.** Every slot after the end counted as late, at 188 in all.

**Cause.** `check` read the ends again when its watch was over. By then the match was archived, and no longer in the plan that it reads.

**Fix.** It already follows the plan, and now keeps the last end that it saw for each channel.

**Test.** `TestAChannelThatIsEndedAndArchivedDuringTheWatchIsJudgedToItsEnd`.
