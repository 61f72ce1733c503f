# An upgrade from `01d3ce3` with stores lost at two sites leaves a channel with one voter (a limit)

**Found by** a model, while fixing [the wider case](upgrade-leaves-first-voters-unsettled.md).

**How it shows.** A channel's start has passed, and two sites were still handing on its first membership at the upgrade. At both, a store has lost state or is left out of a forced import. The channel publishes nothing until `recover`.

**Why it cannot be avoided.** In one run those two stores never voted. In another, they decided and published slots while the third site was cut off. Their disks are gone or out of reach, so the import sees the same in both.
Naming new voters is right in the first, and decides published slots again in the second. This is [the limit of two lost sites](two-lost-sites-need-recover.md), which an upgrade does not lift.

**What the product says.** `status` shows that those stores wait to be admitted, and `recover` brings the channel back.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestAChannelNeedsARecoveryOnlyIfAnImportCouldNotSettleTwoSites`
