# An outside encoder's late copies were refused once `retention` had passed

**Found by** the model that made stores [remember their gaps](absent-store-drops-confirmed-copies.md).

**How it showed.** An outside encoder that resent a gap's segment after the retention got 400, and clips kept the gap.

**Cause.** So old an upload may be from a slow clock, and only uploads within the retention were [judged by their pace](slow-clock-fills-gaps-in-clips.md).

**Fix.** They are judged so at any age. The pace also counts the old uploads that are refused, or a slow clock would pass for a backlog at each short gap.

A channel that ended so long ago is [a bug of its own](ended-channel-takes-no-late-copy.md).

**Cost.** An encoder whose clock is behind by more than the retention now gets 200 for up to 15 segments of old gaps before it gets 400, as one that is less far behind does.

**Tests.** `TestAnOutsideEncoderFillsAGapThatIsPastTheRetention`, `TestAnOutsideEncodersBacklogIsKeptAtAnyAge`, `TestAClockThatIsSlowByMoreThanTheRetentionLeavesOnlyDoubtedCopies` and `TestAnOldBacklogThatGainsNothingIsKeptAsDoubted`.
`TestNoLateCopyIsConfirmedThatIsOnNoDisk` demanded the refusal, and now does so for an ended channel.
