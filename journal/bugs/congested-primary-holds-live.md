# A congested primary held live back beside a healthy backup

**Found by** a model that tried the product as a venue's engineer. The primary came at a fifth of real time, with no loss. The playlist fell 32 s behind, the backup never aired, and `status` said `ok`.

**Cause.** An input had failed only if it brought no picture for a second. The encoder knew how late its pictures were, and did not say.

**Fix.** It reports that from 1.5 s on. An input that is so far behind at every site [has failed](../one-input-at-a-time.md#inputs-that-fall-behind), and `status` names each site where it is.

**Test.** `TestAPrimaryThatKeepsFallingBehindGivesWayToTheBackup` plays 5% to 90% of real time, and allows no gap.
