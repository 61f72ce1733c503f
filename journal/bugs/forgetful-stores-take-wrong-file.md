# After stores lose their disks, nodes can end up on an old cluster file (open)

**Found by** model-run tests of the fixes of [recover-goes-by-first-file](recover-goes-by-first-file.md), and a model's reading of them.

**How it shows.** All but the last case need two or more lost disks. An old file takes added channels off air. If it is also confirmed, recordings are deleted by its retention.

| Case | Result | Evidence |
|---|---|---|
| A packager missed the last `apply`. After `recover`, the third store starts empty on an old copy while the other two are out of reach | All go to the packager's file, unconfirmed: an added channel answers 503, and nothing is deleted. Worse than 794e05a, which stays on the newest | Real processes |
| The same, but the third store's copy is the packager's file, or has its plan and the host's own folder or address | That file is confirmed too, so recordings can be deleted. Likely worse than 794e05a | Reading |
| Stores were recovered on a file that they took from a packager, or by 794e05a's `recover`. Another packager missed the undo that led to it | They can take that packager's file, which lists theirs as replaced | Reading |
| Stores and operator all have the same stale file, and it is newly written, or no packager in reach lists it as replaced | `recover` goes ahead, and the stores stay on it. `status` names them if a node has a higher edition | Reading |
| The newest file is byte for byte an earlier one, the stores' copies are old, and a packager that missed it is back first | The stores take the packager's file. `recover` refuses until theirs are copied anew, which 794e05a does not need | Real processes |
| In a rebuild, a store has a new address, and a packager that starts empty has the file from before | `apply` exits 0, but the packager keeps its file and does not hear that store. `status` shows it. Also on 794e05a | Real processes |
| 794e05a's `recover` is run against newer stores that have their file from a packager | They publish but stay unconfirmed until `apply`: an unknown channel answers 503, and nothing expires. `status` gives no hint | Real processes, once |
| A store starts empty with its host's own address for a peer, and the last change kept the plan or was made by an older build | [It takes the file in force](empty-store-drops-hosts-own-file.md) and drops that address. This needs only one lost disk | Reading |

**Cause.** Stores that forgot count editions from 1 again, so a packager's old file has the higher number, and nodes fetch by number. Only the list of replaced files and a copy's time of change say otherwise, and neither tells an undo from a stale copy.
In the rebuild, `apply` raises no number for a file that the stores have already, and edition 1 does not replace a node's own file with the same plan. The old `recover` does not tell stores that their file stands.

**What was built.** A third store [defers to the stores that it can reach](third-store-brings-back-old-file.md), and `recover` [counts no hearsay](recover-takes-hearsay-for-memory.md).

**Not chosen.** This was reasoned, and not built: having recovered stores refuse to fetch the file. Packagers would still fetch it from the third store, and the stores would stay split.
A whole fix needs `recover` to give its file a number above any that an absent node may hold.

**What to do.** Give every host the newest file before it starts on an empty folder, and use the `recover` of the stores' build.

**Test.** `TestRecoveredStoresKeepTheirFileAgainstAThirdThatStartedAlone` is marked, and shows the first case. The others have no marked test.
