# The tests that were replaced at the switch to the log and the catalog

A test of a withdrawn mechanism must give way to one of the same fault that is as strict. A model that wrote none of the changes checked that, from `72037a2` on.
A script listed the test functions and planted bugs that had gone or changed, and the messages that had left the product. The model read the changed assertions and the deleted tests, with these exceptions.
The tests of `control/edition` were judged by their names, and by the opening of each bug in [old-bugs-under-the-log](old-bugs-under-the-log.md). The four comparisons of catalog and notes, two renamed tests of `test/cluster`,
and about half of the archive's successors were judged by name alone. Changes to unit tests' rigs were not read.

## Behaviour that had been lost

| Loss | Now |
|---|---|
| `takedown` said to purge caches without waiting for packagers, and did not name those that had not heard. Its test had lost that assertion | Both are back. `TestATakedownIsAwaitedAtSlowNodesAndNamesThoseThatDoNotHear` has the wait |
| A node read its file while it was being written. It obeys no plan in that, but a stalled copy took a store's `max_disk` away | It waits again: `TestAHostsFileIsNotReadUntilItsWriterHasFinished` |
| `apply` waited for the nodes, and named each | Left so. A committed change is final, and `status` names a node that is behind |
| A packager asked again before it deleted each span | Left so. It asks before each batch, and stops when it hears. If it is cut off just then it finishes the batch, all of which had expired in the log |

## Tests that had become weaker

| Test | Now |
|---|---|
| The drill's `misconfigure` excused the node throughout and let it exit, so one that obeyed its wrong file would have passed | Only the two restarts are excused. A timetable for other machines still excuses the whole time |
| The model of founders went with no successor | `SearchFirstVoters` has the same two promises, and three flaws |
| After a recovery of the log, the simulator took any end of a channel | It must be one that some plan had. Ladders still go unjudged after a recovery |
| `TestEachPurposeLeavesRoomForTheNext` halved the room for moves | Without loans they must still have a whole file. After loans they had half, which [was a bug](bugs/loans-take-the-room-for-moves.md) |
| The test of refilling archives lost its second archive | `TestFullStoresLeaveToRefillingArchivesOnlyWhatBothHave` |
| The test of a first voter's membership played another pair of stores | It plays both |
| Pinned seeds were not edited, but at least five of eleven for closed bugs now draw other faults. Seeds 3400023870 and 1007100002664 pass without their fixes | Those two have direct tests, which fail without them. The other bugs' entries name such tests, and their seeds were not tried without the fixes |

## Changes that stand

| Change | Why |
|---|---|
| The simulator's `destroyed` | One new test sets it, to what two archives had before it wipes both. A last copy still may not go |
| The archives' judge refreshes when a region leaves | The rule is the same, and every other change of rules refreshes too |
| The store's notice tests | Stores no longer guess terms from files. `store/retention` has a new store, a removed channel and a release with no catalog; `test/archivesim` has renamed regions |
| `unfed` in four tests of fullness | Their assertions are the same. A full store that is sent the slot now lends it, which has tests of its own |
| Late copies with no second site, or on a pressed disk | They demanded a loss, and now demand the copy |
| A span that expired, was held again and is lost | One now demands an alarm in both regions, and that viewers are not told of expiry. The other demands the hole, without the word "held" |
| The origin's tests of doubt while archives are silent | The catalog says what has expired, so only an expired span that is held again is doubted |
| One comparison of sites, for two marked tests of feeds | It has both faults, but ends at the ranking; `TestTheBestCopyGoesOnAir` goes on from there. The limits' proofs hold for damage that is alike at every site that has the slot |
| Planted bugs | None went but the model's. Six that were rewritten or added for floors, archives and lost disks were built in, and each was found |
