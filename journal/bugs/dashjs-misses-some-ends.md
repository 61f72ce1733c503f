# dash.js missed a match's end if the last window had two Periods

**Found by** a model-run test of [the fix for DASH's ends](dash-viewers-never-end.md). dash.js replayed the last half second for ever, and reported no end.

**Cause.** If several Periods all state a duration, and the sum is less than `mediaPresentationDuration`, dash.js takes the sum for the presentation's length. On the epoch's timeline it is always less.
No Period then ends with the presentation, so none is the last, and the stream is never closed.

**Fix.** A live MPD's last Period states no duration. The presentation's length ends it.

**Wrong guess.** That the last sound's outlasting the pictures was the cause. Making the last Period that much longer did not help, and a scripted origin, which had one Period, never failed.
The player's own debug log named the cause at once.

**Cost.** None.

**Test.** `TestDASHViewersOfLiveSeeTheEnd`
