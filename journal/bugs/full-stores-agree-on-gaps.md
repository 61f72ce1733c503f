# Stores on the last of their room could agree on a gap that the third site's encoder kept whole

**Found by** a model-run record of clients' requests. All three disks were full for about 30 s, and two sites lost the same 300 ms of input. 13 of 26 such slots were final gaps, though publishing was paused and no viewer gained any time.

**Cause.** Time wins over a third site's copy only for a healthy pair. The rule asked whether the stores keep up, and not whether their disks take copies.

**First fix.** A store's heartbeats say what its media log has room for: every copy, overdue uploads, only fetches, or nothing. A pair can save a slot if one takes uploads and the other takes fetches.
While no pair in reach can, a third site that is in reach, or last said that it was full, is written off only after `wait_for_site`. [The wait itself stalled live in three ways](wait-for-room-stalls-live.md), and was narrowed. The wait outlasts the shortage by as long as that lasted, up to 3.5 s, so that the encoder can send its copy again.

| Case, on real processes | `57fe28e` | Now |
|---|---|---|
| The case above | Gaps | No gap in six runs |
| [One disk nearly full, the third site down](nearly-full-pair-stalls-at-a-gap.md), with one gap or eight in a row | On time | On time in three runs of each |

**What that left.** A disk's last room goes to overdue slots, so two stores may go on saving though one or both refuse live uploads. Time then wins, as before. Each of these still gave a gap:
two disks have just filled, and one of them fetches into its last file; all three are nearly full; or room returns to one store seconds before the others. In the first two, live was within three segments when the gap was listed.
By the code, so do a holder that falls silent before it can say that it is full, and a slot that is all that the first undecided span lacks.

**Narrowed** by [one gap rule](../one-gap-rule.md), which has each site's room and encoder before it.
- A site that falls silent is waited for while the pair has no room, whatever it last said, unless it was presumed down before the shortage began.
- A slot that has left the window gives way only if waiting would cost later slots. It does not while one of the pair takes every copy and its encoder is on time, since that store keeps whatever comes.
  Live then stays paused until the holder has room, its encoder drops the slot, or that store fills too.

Both were tested on a fake clock, and not with real disks. Two kinds of gap stayed. A pair that still saves slots is publishing, so time wins as promise 5 says;
waiting there [stalled live](nearly-full-pair-stalls-at-a-gap.md). And a slot that is all that the first undecided span lacks is given up, since [nothing else frees any room](wait-for-room-stalls-live.md).

**A second reading,** made by a model that had no part in the rule, found that neither kind is shown to be a limit. That takes two runs which no node can tell apart, and which need different answers.
Both arguments show only that waiting is costly, and waiting is not the only other answer. The holder is in reach, and knows that its encoder has the slot.

**Fix.** A store keeps in memory an upload that its disk refuses or fails, and lends it once the others say that they lack the slot (`store/loans`). They fetch it and offer it as theirs, as they would from a store that is starting.
The upload is still refused, so nothing is acknowledged that is not saved.

| Case | What happens |
|---|---|
| The pair still saves slots | It saves this one too. |
| The encoder never sends a slot again | Every refused live upload is kept for three segments, until it is known whether the others have it. |
| The holder has restarted, or the slot is older | Its reply tells the encoder which slot to send first. The pair waits for as long as that encoder goes on sending. |
| The first undecided span lacks nothing else | A lent copy may use nearly half a media file, which no other fetch may. |
| Both of the pair have used even that, or the holder's encoder hangs before it has sent the slot | No two sites can save it, and only the gap lets the disks empty. The loan becomes a [late copy](../late-copies.md). |

**What is left.** A model that had no part in the loans checked the last row's two cases. Two disks with no room at all were [a bug, since fixed](exhausted-disks-give-up-a-loan.md).
The hung encoder is a limit. One that hangs for good and one that wakes a moment after the gap have sent the same until then. The first needs the gap, since no store will ever have the slot, so any wait has an end that the second outlasts.

**Not chosen.** These were reasoned, and not built. An encoder that uploads to another site needs credentials and addresses there, and outside encoders could not. Archiving part of a span would change the archive's format.

**What failed.** Five earlier forms went by refused uploads, and were undone. The reasons here are from the code.

| Form | Result | Why |
|---|---|---|
| A site that is presumed down is still written off | One run in four lost a slot | Its holder was too full to write its votes, and so was absent. |
| Wait in every case | No gap in nine runs, but a pair that was publishing stalled at its first gap | A store that refuses uploads still fetches overdue slots. |
| Wait until the next slot is decided | 9 of 72 such slots were gaps, and that pair stalled at two gaps in a row | When room returns, encoders send the live window first. And a next slot that is a gap waits too. |
| Wait unless the slot before and any later one are decided | Gaps in all of ten runs | When room returns, both are decided before the holder has its copy. |
| A store that has lately kept a fetched copy is not full | Gaps in four runs of six, and the pair stalled too | A wholly full disk still has a file that was made ahead, and fetches into it. In a run of gaps there is nothing to fetch. |

So room to fetch is not enough by itself: three full disks all have it, and nobody has a copy to give.

**Not chosen.** These were reasoned, and not built. Waiting whenever two stores take no uploads would close the first and third open cases, but would stall a pair that is still publishing.
Letting a slot that has left the window wait in every case would close part of the third. But a pair under pressure gives its room only to the first undecided span, so live could stand for `wait_for_site`, which is longer than encoders keep segments.

**Cost.** One more field at the end of a heartbeat, sent only under pressure. An older store neither sends nor reads it and counts as having room, so the fix holds once all three are upgraded.
A true gap in the window can put off the return from full disks by up to 3.5 s.

**Tests.** `TestTimeWinsOnlyIfTwoStoresTakeWrites`, `TestFullStoresDoNotPresumeAnAbsentOneEmpty`, `TestASlotThatAnEncoderKeptThroughFullDisksOutlastsTheNextOne` and
`TestAGapNeedsOneDiskThatTakesUploadsAndAnotherThatFetches` fail without the fix. `TestASlotThatAnEncoderKeptOutlastsRoomAtOneStore` and `TestFullStoresWaitForOneThatFellSilentAtOnce` fail without the rule.
`TestASlotThatOnlyAFullStoresEncoderHasIsNotGivenUp`, `TestASlotThatOnlyAFullOrFailingStoresEncoderHasIsNoGap` in the simulator, and `TestAFullStoreLendsTheSlotsThatOnlyItsEncoderHas` on real processes show the loans.
