# dash.js sometimes misses a match's end if the last sound outlasts the pictures (open)

**Found by** a model-run test of [the fix for DASH's ends](dash-viewers-never-end.md). With the last sound 11 or 16 ms past the end, dash.js replayed the last half second and reported no end. Shaka ends.

**Cause.** Not traced. The tester saw it repeatedly, but its script passed when run again, as did a scripted origin at the same phase.

**Tried.** Making the last Period as long as its last frame passed too, which shows nothing while the fault cannot be made to repeat.

**Test.** `TestDASHViewersOfLiveSeeTheEnd` has a marked viewer at that phase, which must still play to the last second.
