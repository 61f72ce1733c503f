# A slot that only one encoder had became a gap while its store could not write its votes

**Found by** a model-run test of [lending from memory](full-stores-agree-on-gaps.md), in one run on real processes.

**How it shows.** Another program took every byte of one store's file system, and the other two sites lost the same 300 ms of input every 5 s. For 14 s the store lent its copies, and there was no gap.
Then its votes log needed a new file, and it stopped voting. Every later loss became a gap. A disk that the store fills by itself keeps room for votes, and is not affected.

**Cause.** A store whose votes log cannot be written refuses uploads and sends nothing, so the others take it to be down. A loan binds nothing and needs no write, but it is told in the same envelopes as votes.

**Fix.** The core whose write has failed goes on running, and only lends. To its peers it is a store that is starting. Its envelopes carry the last stamp that its disk holds, which after a start on a full disk is the previous run's.
Loans have an outbox of their own, which takes only fields that bind nothing. All else that the core would save or say is dropped. The host replaces it only once a new core has made its first write, and that one takes over the loans.

**Not chosen.** A file that reserves room for votes would cover less, since the other program may take that room too, and a disk may fail with room to spare.

**Left.** A store whose write hangs, and does not fail, needed [a fix of its own](hung-store-lends-nothing.md). One that has lost its state too is [a bug of its own](emptied-full-store-lends-nothing.md).

**Tests.** `TestAStoreThatCannotWriteItsVotesStillLends`, `TestAStoreThatStartsOnAFullDiskLendsAndLaterVotesAsItself`, `TestAStoreWhoseWriteHasFailedLendsAndSaysNothingThatBindsIt` and `TestLoansOutlastTheReopeningOfTheVotesLog`.

`TestAnUploadThatSpansTheReopeningOfTheVotesLogIsLent` then failed about once in thirty runs. The reopened store had the source's offset from its disk, and dropped the loan as too far ahead.
It now takes the offset over with the loans (`TestALoanOutlastsTheReopeningThoughTheSourceHasJumpedMeanwhile`), and 120 runs passed.
