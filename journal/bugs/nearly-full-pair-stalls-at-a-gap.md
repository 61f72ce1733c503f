# Two sites that were publishing on time stalled at their first gap, if one disk was nearly full

**Found by** a model-run test of [the wait for room](full-stores-agree-on-gaps.md), which caused it. The third site was down. Live fell 11 slots behind in 20 s, and 104 in a long run.

**Cause.** A store that refused uploads was taken to save nothing. But a disk's last room goes to fetches, so it saved every slot.

**Fix.** The wait goes by what each disk would take, and not by refused uploads. This pair has room to save slots, so it does not wait.

**What failed.** Ending the wait once the next slot was decided. A second test found that live then stood still through any run of gaps: 10 slots behind for eight of them, against 2.

**Cost.** Part of the earlier bug stays open.

**Test.** `TestAPairThatStillSavesSlotsIsNotOutOfRoom`, and the simulator's seed 4100003445.
