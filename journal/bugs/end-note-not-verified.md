# `archive verify` and `repair` pass a missing or damaged `end.txt`

**Found by** a model-run test of the operator's procedures, in five runs of five. `57fe28e` does the same. No viewer got a wrong answer.

**How it shows.** Both exit with 0 and leave the file as it is. A packager's restart rewrites one that is missing or cut. With a changed bit the packager is degraded, until the file is moved away.
By reading, `recover` takes the least value of any region unchecked, so a wrong one might end a channel early. That was not tried.

**Cause.** They check spans and init segments, and this file has no checksum.

**Fix.** The note is believed only where the last index, which has a checksum, ends at the same slot, or where the plan ends the channel later than a chain that is behind.
`verify` reports any other, and a missing one if the plan or another region ends the channel there. `repair` and a packager that starts write it again. `recover` passes over a note that nothing bears out.

**Not chosen.** A checksum in the note would make the last release's packagers call it wrong during an upgrade. One beside it would leave the notes that are already written unchecked.

**Test.** `TestVerifyFindsADamagedNoteOfAChannelsEnd` has each kind of damage, and another slot's number.
