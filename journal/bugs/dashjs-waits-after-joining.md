# dash.js waits for a moment if it joins just before a Period (open)

**Found by** CI, where one of `TestARichLadderPlaysRightly`'s viewers stalled for 0.2 s, 0.4 s after its first picture.

**Cause.** A Period starts on a slot's boundary, and its first frame up to a frame later. dash.js 5.3.0 looks for a segment at the boundary, finds none, corrects the time, and then sleeps for its `scheduling.defaultTimeout` of 500 ms
before it asks. A viewer with seconds in hand never notices. One who joined less than half a second before the Period runs dry. Its log shows the sleep, and the packager answering in 13 ms.
In CI the Period was a [needless one](blackout-splits-other-outputs.md), after a channel's first segment.

**Wrong guess.** That the sound's buffer was measured before the first seek. 117 joins at random times did not repeat it, since only the first few were near a Period.

**Not fixed.** The first segment would have to cover the boundary on every track. That means misstating `presentationTimeOffset`, which moves the sound against the pictures, or moving Periods' starts, which are published.
A shorter `defaultTimeout` should shorten the wait, and was not tried.

**Test.** `TestDashJSJoinsJustBeforeAPeriod` showed it in 10 runs of 10. The mark covers one kind of wait, in any test of a real cluster: it begins within 0.5 s of the first picture, and dash.js enters a new Period after it, within 1 s of that picture.
