# An outside encoder whose clock is behind fills gaps in clips with later pictures

**Found by** a model-run test on real processes, with `max_source_skew: 5s` and an encoder whose timestamps were 22 s old. All 20 such uploads got 200, and `clip` used them.
`01d3ce3` answered each with 400.

**How it shows.** An encoder's timestamps are behind by more than a slot waits, and by less than the stores' `retention`. Each upload that names a gap becomes its [late copy](../late-copies.md),
unless another was chosen first. A clip of that time then shows what happened later, and says only that it used a late copy. Viewers get the gap as before.
By reading, a source that jumps back over a gap does the same.

**Cause.** A timestamp is all that says when a picture was made. An encoder that works off a backlog in order sends the same requests as one with a slow clock.

**Fix.** One request cannot tell the two apart, but their sequence can, and the store now records it for each track (`late.Pace`). A backlog gains on the present or ends. A slow clock stays equally far behind.
A copy that is over `max_source_skew` old is saved as *doubted*, which is on disk, and no other store hears of it. It is kept once its sequence comes within the skew, or ends while gaining.
It is freed if the sequence ends after three segments at one distance, or goes on so for fifteen. From then on the encoder gets 400, as from `01d3ce3`. The start of a long backlog is not lost, since it waits on disk.
If the channel is off air, `status` names the site.

**Since then,** a slow clock's copies are [archived as doubted](../late-copies-without-a-vote.md) and not freed or refused, so the third case below loses nothing. Clips use them only if asked.

**What is left.**

- Within `max_source_skew` a timestamp is believed, for late copies as for live ones. An encoder whose clock is 20 s slow sends the same bytes at the same moments as one whose input takes 20 s longer.
- A slow clock that sends fewer than four segments, or whose uploads vary by over half a segment just before it stops, passes for a backlog.
- A backlog that begins beyond the skew, does not follow on from what the store last saw, and gains less than one part in thirty, is refused.

A model that had no part in the fix checked that these are limits. Take any sequence of requests from an outside encoder, and two runs that send it: in one the timestamps are right and the input is delayed,
and in the other there is no delay and the clock is behind by as much, steadily or while it is being slewed. One needs the copies kept and the other dropped. Only another site's copy could tell them apart, and a gap has none.
The third case was silent while other sites kept the channel on air, though its first copies had been acknowledged. They now count as dropped late copies, which `status` shows.

**Tests.** `TestAnEncoderWithASlowClockLeavesOnlyDoubtedCopies`, `TestAnOldBacklogThatGainsNothingIsKeptAsDoubted`, `TestAnOldBacklogIsKeptFromItsStart` and `TestAStoreReportsAnEncoderThatIsOverTheSkewBehind`.
