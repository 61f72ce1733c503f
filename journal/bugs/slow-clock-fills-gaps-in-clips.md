# An outside encoder whose clock is behind fills gaps in clips with later pictures (open)

**Found by** a model-run test on real processes, with `max_source_skew: 5s` and an encoder whose timestamps were 22 s old. All 20 such uploads got 200, and `clip` used them.
`01d3ce3` answered each with 400.

**How it shows.** An encoder's timestamps are behind by more than a slot waits, and by less than the stores' `retention`. Each upload that names a gap becomes its [late copy](../late-copies.md),
unless another was chosen first. A clip of that time then shows what happened later, and says only that it used a late copy. Viewers get the gap as before.
By reading, a source that jumps back over a gap does the same.

**Cause.** A timestamp is all that says when a picture was made. An encoder that works off a backlog in order sends the same requests as one with a slow clock.

**Narrowed.** At first nothing named the cause: every node was `ok`, and `status` said that no encoder delivered the channel. If the channel is off air, `status` now names a site whose encoder is over `max_source_skew` behind.

**Not fixed.** A store could take an old gap only from an encoder that has since been on time. That would lose the start of a long backlog that is sent in order, so it was not built.
A [takedown](../../docs/rights.md#takedowns) of the range deletes the wrong copies.

**Tests.** `TestAnEncoderWithASlowClockLeavesNoLateCopy` is marked. `TestAStoreReportsAnEncoderThatIsOverTheSkewBehind` has the report.
