# dash.js skips the last 50 ms before a splice that falls just after a part begins (open)

**Found by** `TestPlayersShowAnAdvertisementInPlaceOfABreakWhileASiteDies`, once. The low-latency dash.js had a hole of 43 ms in its sound, waited for 28 ms, and jumped it.

**Cause.** An output with `breaks: split` cuts the slot that has a splice, and the first piece ends the old Period. In a live MPD, dash.js 5.3.0 takes a Period for finished once it has fetched
to within 50 ms of its last segment's end (`isLastSegmentRequested`). So it never asks for a shorter piece. That splice was at a part's second picture, and the piece had two frames of sound.
By that rule, about one splice in ten does this in `low-latency.mpd` with half-second parts, and one in forty with segments of 2 s. Only the one case was seen.

**Why the test met it.** It meant its splice to fall a third of the way into a segment, but fired it with `lockstep cue --in`, which counts from when the command has started. On crowded cores that took 0.4 s.
It now asks the source itself, so the splice falls where the test says.

**Not fixed.** The piece could only be lengthened by joining it to the segment before, which is published by then, or by moving the Period's start off the splice.

**Test.** `TestNoLivePeriodEndsWithASegmentThatDashJSSkips` shows the short piece in the MPD.
