# Stores with full disks can agree on a gap that the third site's encoder keeps whole (open)

**Found by** a model-run record of clients' requests. All three disks were full for about 30 s, and two sites lost the same 300 ms of input. 13 of 26 such slots were final gaps, though publishing was paused and no viewer gained any time.

**Cause.** Time wins over a third site's copy only for a healthy pair. The rule asks whether the stores keep up, and not whether their disks take copies.

**Tried.** Stores told each other when they refused a channel's copies. While that left no two sites that could save a slot, the third was written off only after `wait_for_site`. Five forms ran on real processes:

| Form | Result |
|---|---|
| A site that is presumed down is still written off | One run in four lost a slot: its holder was too full to write its votes, and so was absent. |
| Wait in every case | No gap in nine runs, but [a pair that was publishing stalled](nearly-full-pair-stalls-at-a-gap.md) at its first gap. |
| Wait until the next slot is decided | 9 of 72 such slots were gaps, and that pair stalled at two gaps in a row. |
| Wait unless the slot before and any later one are decided | Gaps in all of ten runs |
| A store that has lately kept a fetched copy is not full | Gaps in four runs of six, and the pair stalled too. Why was not traced. |

The stall takes fewer faults than this bug, and can outlast what encoders keep. So all of it was undone.

**Left to try.** The missing fact is whether a store could save a fetched copy. Its disk's room could say so, where a refused upload does not.

**Cost.** None.

**Tests.** `TestTimeWinsOnlyIfTwoStoresTakeWrites`, `TestFullStoresDoNotPresumeAnAbsentOneEmpty` and `TestASlotThatAnEncoderKeptThroughFullDisksOutlastsTheNextOne` are marked.
