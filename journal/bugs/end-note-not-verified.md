# `archive verify` and `repair` pass a missing or damaged `end.txt` (open)

**Found by** a model-run test of the operator's procedures, in five runs of five. `57fe28e` does the same. No viewer got a wrong answer.

**How it shows.** Both exit with 0 and leave the file as it is. A packager's restart rewrites one that is missing or cut. With a changed bit the packager is degraded, until the file is moved away.
By reading, `recover` takes the least value of any region unchecked, so a wrong one might end a channel early. That was not tried.

**Cause.** They check spans and init segments, and this file has no checksum.

**Not fixed.** No fix has been tried.

**Test.** `TestVerifyFindsADamagedNoteOfAChannelsEnd` is marked.
