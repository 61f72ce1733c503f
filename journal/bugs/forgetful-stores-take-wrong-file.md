# After stores lose their disks, nodes could end up on an old cluster file

**Found by** model-run tests of the fixes of [recover-goes-by-first-file](recover-goes-by-first-file.md), and a model's reading of them.

**How it showed.** All but the last case need two or more lost disks. An old file takes added channels off air. If it is also confirmed, recordings are deleted by its retention.

| Case | Result | Evidence |
|---|---|---|
| The third store missed the last `apply`, and returns with its disk after `recover`. That file kept less of something, or nothing more | All go to the store's file, and confirm it | Marked test |
| A node missed an undo, so its file lists the recovered one as replaced | A packager stays on its file, unconfirmed. A store hands its file to all, also if it has that only from a packager | Marked tests |
| Two stores of another group missed the last `apply`, and return with their disks after `recover` | All go to their file, as with `57fe28e` | Real processes |
| A packager missed the last `apply`, which shortened a retention, or dropped a hold or a channel. After `recover`, the third store starts empty on an old copy while the others are out of reach | All go to the packager's file. It is confirmed if that store's copy has its plan | Reading |
| A store runs an older build, or `apply` came between the stores' empty start and `recover` | A packager's old file can still outrank the recovered one | Reading |
| The third store had an old file for a while, and the recovered one plans a change of tracks that is still to come | Stores go by the old file's plan of tracks until the next `apply` | Reading |
| Stores were recovered on a file that they took from a packager, or by 794e05a's `recover`. Another packager missed the undo that led to it | They can take that packager's file, which lists theirs as replaced | Reading |
| Stores and operator all have the same stale file, and it is newly written, or no packager in reach lists it as replaced | `recover` goes ahead, and the stores stay on it. `status` names them if a node has a higher edition | Reading |
| The newest file is byte for byte an earlier one, the stores' copies are old, and a packager that missed it is back first | The stores take the packager's file. `recover` refuses until theirs are copied anew, which 794e05a does not need | Real processes |
| In a rebuild, a store has a new address, and a packager that starts empty has the file from before | `apply` exits 0, but the packager keeps its file and does not hear that store. `status` shows it. Also on 794e05a | Real processes |
| 794e05a's `recover` is run against newer stores that have their file from a packager | They publish but stay unconfirmed until `apply`: an unknown channel answers 503, and nothing expires. `status` gives no hint | Real processes, once |
| A store starts empty with its host's own address for a peer, and the last change kept the plan or was made by an older build | [It takes the file in force](empty-store-drops-hosts-own-file.md) and drops that address. This needs only one lost disk | Reading |

**Cause.** Stores that forgot count editions from 1 again, and nothing shows whether the operator's file is the newest. The list of replaced files and a copy's time of change do not tell an undo from a stale copy.
In the rebuild, `apply` raises no number for a file that the stores have already, and edition 1 does not replace a node's own file with the same plan. The old `recover` does not tell stores that their file stands.

**What was built.** A third store [defers to the stores that it can reach](third-store-brings-back-old-file.md), `recover` [counts no hearsay](recover-takes-hearsay-for-memory.md), and it [begins an era](old-file-outranks-recovery.md) that outranks old numbers.

**Not chosen.** Letting the recovered file outrank every other. After a `recover` on a stale copy, recordings would be deleted that the newest file keeps.
Built and taken back: giving way to a listed file that keeps more, and to another group's. [Both undid applied files](node-gives-way-too-readily.md).

**Fix.** The plan is in [one log](../control-log.md), and no node obeys the plan in a host's file. Every copy has its position in that log, so an undo is simply later than what it undid.
`recover` takes the newest copy that any member, node or archive has, and the operator's file only if there is none.

**What remains.** A change that only absent nodes have is not recovered. `recover` names those nodes, and archives delete nothing until an admin has confirmed the plan.
When such a node returns it raises the alarm for a fork, and its takedowns and holds are kept.

**Test.** `TestStoresThatLostTheirDisksTakeNoOldPlan`, `TestTheOperatorsFileIsTakenOnlyByARecoveryThatFindsNoPlan`, `TestAForkIsAnAlarmAndOnlyItsTakedownsAndHoldsAreKept`
