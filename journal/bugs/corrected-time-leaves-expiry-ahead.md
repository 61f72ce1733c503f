# After a time that was ahead had been corrected, every new recording was deleted at once

**Found by** a model tester, on real processes.

**How it showed.** A new cluster ran a trial with clocks 30 days ahead. The operator corrected them and ran `confirm-time`, as the manual says. A match that aired afterwards, to be kept for a week, answered 410 within a minute.

**Cause.** The catalog's mark, from which every retention counts back, could only rise. So did each archive's reach.

**Fix.** A leader whose agreed time and host's clock are both over two minutes behind the mark takes the catalog back. That happens only once the nodes have followed a correction.
What had expired of the past stays so, notices keep the time that they had left, and every region must say anew what it has. A slot from the wrong time no longer counts towards a reach.

**Cost.** A new command in the log, behind version 6. If the wrong time lasted for longer than a retention, what expired of it is owed again, and is reported as lost until `archive abandon`.
A recording of the wrong time is kept until the mark reaches it, and `status` meanwhile says that expiry waits.

**Test.** `TestOnceATimeThatWasAheadIsCorrectedNewRecordingsAreKept`.
