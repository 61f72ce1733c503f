# A second home went on reporting its region's former archive

**Found by** a model-run test of the archive. A second home stopped covering for the first, and the archive was then replaced or moved. The second repeated the old id until it was restarted.
Stores flipped between the two ids 24 to 34 times a minute, and counted the old archive in between. No loss was shown.

**Cause.** A report was withdrawn at the next look at the claim, or at the stint's end if its duty was still current. A duty that ended after the last look got neither.

**Fix.** The loop that makes reports withdraws each at the tick after its duty ends, and all that are left when it returns.

**Cost.** None.

**Tests.** `TestAReportEndsWithItsChannelWorker` fails without the fix. On real processes there was one warning and no flip, in one run with a moved archive and one with an empty disk.
