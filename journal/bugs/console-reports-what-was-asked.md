# The console reported what was asked for, and not what happened

**Found by** a model-run test of the console in Chromium. A late blackout was "confirmed", a second try announced a slate that was already down or a break that was over, 2m30s was "3 min", and a blackout for next week's match was planned for today.

**Cause.** A repeated call gets its first answer, which the page worded as news. The history ignored `began`. Lengths were rounded as countdowns are, and a time of day counted from now.

**Fix.** After a change the page reads the channel's blackouts and its own time, and words those. Chosen lengths are exact, and a blackout's time of day is on the match's day.

**Cost.** One more reading for each action.

**Test.** `TestAControlRoomRunsAMatchInABrowser`
