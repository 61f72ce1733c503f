# An archive that was rolled back under a running packager kept taken-down bytes, and counted for what it had lost

**Found by** a model-run test of the archive. After a takedown was erased, the folder was rolled back to an earlier snapshot. The bytes stayed, and `archive list` called them recorded.
The same test gave a lead, which a unit test bore out: the packager went on telling the stores that the archive held the slots recorded since the snapshot.

**Cause.** A packager trusts what it knows of its archive for as long as the claim is the same, and a snapshot has the same claim.

**Fix.** Each packager keeps a canary in `_archive/`: a random word that it renews with some of its checks of the claim. If the last word has gone, it drops all that it knows, as at a start.
So it reports less, checks what the stores still have, and writes its notes again. It also goes over every takedown again, whatever the notes say, since a backup that is copied in
brings the bytes back and leaves the note that they were erased. The word is written in two notes by turns, and the last is read after the next is written. With one note, a rollback between the read and the write would be covered up.

**What it cannot see.** A rollback to a moment since the last renewal, and a backup that is copied in without `_archive/`. The patrol and `repair` see to those, as before.
Until the next renewal the stores still count the old report.

**Ideas that were dropped.** Looking for the last object written needs no write, but a copied-in backup removes nothing. Renewing at every check of the claim would take the archive past one GET for a channel and span.

**Cost.** A PUT and a GET for each renewal: by default one for 16 spans recorded, and at least one a minute. The test of an idle archive counts up to 0.98 GETs for a channel and span, from 0.91.

**Test.** `TestATakedownIsErasedAgainAfterARestoreUnderARunningPackager`, `TestARolledBackArchiveNoLongerCountsForWhatItHasLost`, `TestAFullDiskIsNotTakenForARollback`.
