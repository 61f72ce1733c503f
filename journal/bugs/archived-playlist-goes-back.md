# A match that ended just after a long pause got a longer last playlist once archived

**Found by** a model-run recording of a cluster under faults. Its media sequence fell by two.

**Cause.** The mark `Resumes` shortens a live window, and archives dropped it. `Packager.Restore` also looked for it among the wrong rows.

**Fix.** Archives keep that one mark, and `Restore` reads it from the archived rows.

**Wrong guess.** That the wrong rows were the whole cause. They had no mark to find.

**Cost.** A span with such a pause has other bytes in its index than 1de96a6f writes. Recordings of earlier releases lack the mark, and keep the playlist that they have had since they were archived.

**Test.** `TestALastWindowThatStartedShortIsAsShortOnceArchived`
