# Old segments that come at the pace of real time set a silent channel's time back

**Found by** a model's [upgrade under late copies](../late-copies-without-a-vote.md#a-second-reading), after which one channel's gaps were listed 88 s late. Its outside encoder had gone silent but for old segments.
That run's logs are gone, so the cause is inferred from the runs below. The first guess, that the releases' rules of silence clash, was wrong: no upgrade is needed.

**Cause.** An outside encoder does not state the time, so its newest frames give it. Old segments within `max_source_skew` that come at the pace of real time, with nothing newer, are taken for a source that has jumped back.
The channel keeps that time until newer frames come.

One site was fed for 12 s, and then had nothing for 12 s. This is how old the newest listed segment was two minutes later, on real processes.

| Then the encoder sent | `c35a30af` | This release | Upgraded meanwhile |
|---|---|---|---|
| Nothing, one segment that was 88 s old, or six in a burst | 5 s | 5 s | 5 s |
| One that was 88 s old every 2 s, four times | 93 s | 93 s | 93 s |
| The same, throughout | 89 s | 89 s | 89 s |
| One that was 88 s old every 10 s | 93 s | 5 s | 5 s |
| One that was 160 s old every 2 s | 7 s | 7 s | 7 s |

Live segments then came again, and within 8 s all but one of these 21 channels were on time. That one had been sent old segments throughout, and its stores had been restarted meanwhile.
By reading, the two sites with no input then take the earlier time for their own, and the return is [a jump ahead at one site](lone-jump-holds-live.md). That was not followed to its end.
In an earlier run, on saturated processors, four old segments did not set the time back so far.

**It cannot be avoided without gaps.** A source that has really gone back by 88 s sends the same requests at the same times, and may drop out afterwards too. Promise 4 forbids gaps in the slots that it has yet to make, and a gap is final.
So the stores can neither ignore such segments nor go back to their hosts' time when they stop. Nothing is lost by following them.

**Closed** as a [stated bound](../../docs/promises.md#limits).

**Test.** `TestOldSegmentsSetTheClockBackOnlyAtThePaceOfRealTime`.
