# `recover` failed after a few hundred calls on channels with slate pictures

**Found by** a model tester, on real processes.

**How it showed.** Four pictures had 0.5 MB together. After 476 calls the control log's state had 56 MB, and `recover` got "request body too large". After 900, each member used 470 MiB.

**Cause.** Each call's answer, which is the whole channel, was kept for 100,000 calls, and each booking's keys for 500,000 changes. Both were bounded only by count, as were the records of deleted channels.
`recover` sent every region's copy in one body of at most 256 MiB.

**Fix.** A picture is kept only in its channel's record. Answers and the history have its digest, and get it back from the record or from the applied file. Deleted and replaced bookings drop it.
Answers are bounded at 64 MiB, the history at 128 MiB, and all records' keys at 512 MiB, which together fit the 1 GiB that an image may have. A key whose answer is gone is still known, so no call is made twice.
`recover` sends only the newest copy, and the member takes one of that size. So does the call that hands in a fork's copy.

**Not chosen.** A table of pictures with counts of references. It would keep every picture that the history names, and so need a bound of its own.

**Cost.** The history no longer shows an old picture itself. A repeat of a call from before the last 64 MiB of answers gets 409. Members must agree on what they drop, so all this waits for version 6.
The image still goes as JSON, which a member of 0.5.0 can read, so a recovery takes several times its size in memory.

**Tests.** `TestTheLogKeepsAPictureOnlyInItsChannelsRecord`, `TestHistoryAndAnswersAreBoundedInBytesOnceEveryMemberDoesTheSame`, `TestARepeatOfACallWhoseAnswerIsForgottenChangesNothing`,
`TestAFullPlanTakesNoNewChannelButLetsOneEnd` and `TestOnlyTheNewestImageNeedBeSent`.
