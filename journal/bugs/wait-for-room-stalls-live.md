# The wait for room stalled pairs that would have gone on publishing

**Found by** a model-run test of [the wait for room](full-stores-agree-on-gaps.md), which caused it. No release has it. The third site's store was down, and the other two lost the same input.

| Case | How it showed | Cause |
|---|---|---|
| Both stores are restarted during the wait, with a little room | Live came back, and then stood 123 slots behind | That the slot had waited only for room was kept in memory. After the restart it was an outage's, and waited `wait_for_site`. Its span could not be archived, so nothing was freed. |
| Every second sync of one store's media fails | Live stood for 28 to 45 s | Each failure counted as a full disk, and put the wait's end off again. |
| The disks fill while a span lacks only its last gaps | Nothing was published again | The gaps waited for room that only their span's archiving would free. |

**Fix.**
- A site that is out of reach is waited for only if its last word was that it is full. So a site that went down with room is treated as `57fe28e` treats it.
- The votes log records that a slot waited only for room, and such slots are not joined with others. With the third store up and full, a restart stalled live too.
- Heartbeats report lack of room, and not failed or slow writes.
- The wait ends when the first undecided span is over and lacks only slots that wait for room.

| Case, on real processes | `57fe28e` | Now, in three runs of each |
|---|---|---|
| The restart | Goes on | Goes on |
| The same, with the third store up and full | Goes on | Goes on |
| The failing syncs | At worst 5 slots behind | At worst 4 |
| The span's last gaps | Listed on time | Listed on time |

In the last case the disks barely hold a span. Live stalled later in two runs of three, as it did in two of three on `57fe28e`.

That case was also run with the third store up and as full, ten times on each build side by side. Live stalled in all twenty. In seven runs now, and in five on `57fe28e`,
it did so a few slots sooner and no gap was listed. In the one that was looked at, the third store had a copy that neither of the others had room to fetch. The wait may make that likelier.

**What failed.** Taking a site that had been starting for long as out of reach. A holder whose votes log had been full starts again when room returns, and no longer says that it is full. All five runs with three full disks failed on a gap.

**Not chosen.** Giving up any old slot that holds up a pair under pressure needs no record, but would give up an outage's media, which `57fe28e` waits for.

**Cost.** One write to the votes log when a slot begins to wait, with one more field at the end of its record. The open bug is a little wider, as its entry says.

**Tests.** `TestASlotThatWaitedForRoomIsNoOutageAfterARestart`, `TestSlotsThatWaitedForRoomAreNotJoinedWithAnOutages`, `TestASiteThatWentWithRoomIsNotWaitedFor`,
`TestAFullSiteThatIsStartingAgainIsStillWaitedFor`, `TestGapsDoNotWaitForRoomThatOnlyTheyWouldFree` and `TestAFailedWriteIsNoLackOfRoom` each fail without their part of the fix.
