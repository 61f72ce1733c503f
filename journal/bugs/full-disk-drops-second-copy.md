# After a full disk, segments from differing encoders stayed at one site

**Found by** a model-run drill.

**Cause.** Pressure raised the floor, which dropped the outcomes with the bytes, so nothing fetched them again.

**Fix.** Pressure drops only bytes, and the store fetches them back when it has room. See [disk-pressure](../disk-pressure.md#bytes-and-outcomes-part-company).

**Test.** `TestWhatIsInsideRetentionReturnsToTwoSites`.
