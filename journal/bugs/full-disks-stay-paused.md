# Stores that filled while a region was down stayed paused after its return

**Found by** a model-run test of the archive, with disks of 32 MiB.

**Cause.** Nothing can be freed before a channel's first undecided span is decided, and three things took the room that [was kept for it](full-disks-never-decide-backlog.md).
Each track resends at its own pace, so small ones ran 50 slots ahead into whatever came free. Fetches for any span could use the last room. And the votes log grew
to 7 MiB, which is counted against the same room, until not even a move fitted.

**Fix.** After a refusal, a disk under pressure turns away overdue uploads that lie beyond that span. Fetches for it have room that no other fetch or upload may use.
Near the end of the disk, the votes log is rewritten early.

With two channels whose spans together take a third of the disk, publishing used to stay paused, in three runs of three. After an outage of 80 s it was now on time within 45 s, in three of three.
After one of 130 s it went on span by span, and one channel was still 50 s behind two minutes later. That run was not followed to its end.

**Wrong guess.** Refusing uploads until the pressure is over. The fastest track then takes the room again.

**Cost.** Other fetches are refused two files sooner. A backlog comes in span by span while the pressure lasts. It is no proof: if sites
hold more lone copies of that span than their peers have room for, they still need more disk. Stores now [keep that room](../room-to-finish-a-span.md).

**Tests.** `TestAfterRefusingOverdueSlotsWaitBehindTheFirstUndecidedSpan`, `TestOnlyFetchesForTheFirstUndecidedSpanMayUseTheLastRoom`,
`TestTheVotesLogDoesNotGrowIntoTheLastRoom`, `TestEachPurposeLeavesRoomForTheNext`.
