# The console's actions overwrote a colleague's change

**Found by** a model-run test of the console in Chromium. Pin, Delete and End now did, two tabs fired overlapping breaks, and booking a name in use was called done.

**Cause.** Only Extend sent the channel's `ETag`.

**Fix.** Every question reads the tag as it opens, and sends it. A booking sends `If-None-Match`. Breaks are not in the tag, so the console compares the list of breaks just before it fires.

**Cost.** A question does not open while the control log has no quorum. No action could be made then either.

**Test.** `TestAControlRoomRunsAMatchInABrowser`
