# Two sites that were publishing on time stalled at their first gap, if one disk was nearly full

**Found by** a model-run test of [the wait for room](full-stores-agree-on-gaps.md), which caused it. The third site was down. Live fell 11 slots behind in 20 s, and 104 in a long run.

**Cause.** A store that refused uploads was taken to save nothing. But a disk's last room goes to fetches, so it saved every slot.

**Fix.** The wait ends once the next slot is decided, which shows that the pair still saves. On real processes the gap is then listed, and live stays within three slots.

**Cost.** Part of the earlier bug is back. Its entry has the other rules that were tried.

**Test.** `TestAPairThatStillSavesSlotsIsNotOutOfRoom`, and the simulator's seed 4100003445.
