# Damage that kept a payload's size aired if the third site's encoder was starved, or the stores were overloaded

**Found by** `test/inputs`, which once saw a damaged slot go on air on starved cores. That run was not traced. This cause was found by reading, and reproduced on a fake clock.

**Cause.** Two payloads that differ should await the third site for a segment. That went by one having lost as the smaller, and a flipped bit leaves both level. They then had only the wait of a lone payload,
which ends when the third site's encoder falls silent, or after `repair_after` on overloaded stores. The channel's order chose between them.

**Fix.** Level copies with different payloads wait the segment. And a site that was last outvoted with a payload of the same size now loses such a tie, as one with a larger payload did.

**What remains** are [the stated waits](../../docs/best-copy.md#how-long-the-stores-wait). The first damaged slot can air if the site that would outvote it is a segment late, which is [a limit](what-sites-cannot-judge.md). Overloaded stores are [a bug of their own](overloaded-stores-air-damage.md).

**Tests.** `TestTwoPayloadsOfOneSizeAwaitASiteWhoseEncoderHasFallenSilent` and `TestDamageThatKeepsTheSizeStillLosesWhenTheThirdSiteIsLate`.
