# Stores whose disks were full can agree on a gap that the third site's encoder kept whole (open)

**Found by** a model-run record of clients' requests. All three disks were full for about 30 s, and two sites lost the same 300 ms of input. 13 of 26 such slots were final gaps, though publishing was paused and no viewer gained any time.

**Cause.** Time wins over a third site's copy only for a healthy pair. The rule asked whether the stores kept up, and not whether their disks took copies.

**Fixed in part.** A store tells its peers when it refuses a channel's copies. While that leaves no two sites that could save a slot, the third site is written off only after `wait_for_site`, or once the next slot is decided.
On real processes, 9 of 72 such slots are now gaps.

**Open.** When room returns, the next slot can be decided before the holder has taken its copy.

**What failed,** on real processes:

| Rule | Result |
|---|---|
| A site that is presumed down is still written off | One run in four lost a slot: its holder was too full to write its votes, and so was absent. |
| Wait, whatever becomes of the next slot | No gap in nine runs, but [a pair that was publishing stalled](nearly-full-pair-stalls-at-a-gap.md). That takes fewer faults, and costs more. |
| Wait unless the slot before and any later one are decided | Gaps in all of ten runs |
| A store that has lately kept a fetched copy is not full | Gaps in four runs of six, and the pair stalled too. Why was not traced. |

**Left to try.** Counting the next slot only if it was decided by its own deadline.

**Cost.** One more field at the end of a message. An older store neither sends nor reads it, so the fix holds once all three are upgraded. A gap in the window can put off the return from full disks by up to 3 s.

**Tests.** `TestTimeWinsOnlyIfTwoStoresTakeWrites` and `TestFullStoresDoNotPresumeAnAbsentOneEmpty` fail without the fix. `TestASlotThatAnEncoderKeptThroughFullDisksOutlastsTheNextOne` is marked.
