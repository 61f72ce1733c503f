# dash.js sometimes misses a match's end if the last sound outlasts the pictures (open)

**Found by** a model-run test of [the fix for DASH's ends](dash-viewers-never-end.md). With the last sound 11 or 16 ms past the end, dash.js replayed the last half second and reported no end. Shaka ends.

**Cause.** Not traced. The player's buffer ends with the pictures, so it seems never to have closed the stream. The tester saw it repeatedly. It showed in one of three later runs, and never with a scripted origin at that phase.

**Tried.** Making the last Period as long as its last frame did not help: that too failed one run in three.

**Test.** `TestDASHViewersOfLiveSeeTheEnd` has a marked viewer at that phase, which must still play to the last second.
