# A drained site's pictures went on air when the only other input was slow

A model-run test found it on real processes. One site was drained, the second's encoder was down, and the third's input was 600 ms late. All ten segments were the drained site's, and `01d3ce3` chose none of them.

**Cause.** Sites that [are slow both ways](../routes-by-time.md) eject each other. The drained site then had the only route with no flaw. The older tests made the third site late only once an encoder was down, when nothing is measured.

**Fix.** Slow pairs are not ejected if that would make a drained site the sender.

**Cost.** Such a channel has the slow site's lag.

**Test.** `TestASiteThatIsKnownToBeSlowStillComesBeforeADrainedOne`
