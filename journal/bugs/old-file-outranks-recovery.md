# An old file with a higher number outranked the one that stores were recovered on, and recordings were deleted

**Found by** model-run tests of the fixes of [recover-goes-by-first-file](recover-goes-by-first-file.md), and a model's reading of them.

**How it showed.** Two stores lost their disks and were recovered on the newest file, which added a channel and lengthened a retention. A packager had missed that file. On real processes:

| The third store returns | `57fe28e` | Now |
|---|---|---|
| Empty, on its installation copy, while the others are out of reach | The added channel answers 503, also after `apply` of the same file | It answers 200 |
| The same, but its copy is the packager's file | 404, and the packager deletes 3 of 3 objects | 200, and none is deleted |
| With its disk, having missed the file too | 404, and the packager deletes 3 of 3 objects | 200, and none is deleted |

**Cause.** Stores that forgot count editions from 1 again, and nodes fetch by number.

**Fix.** `recover` makes such stores begin an era, numbered by their clock and above their last. The era ranks before the edition's number, and spreads to every node with their plan. No node fetches a file of an earlier era.
So that none is cut off by that, stores at two sites that agree join the era of any node that asks them.
A node that returns with another plan takes the recovered file, unless its own may be the later:

| Node | Keeps its file if that | Then |
|---|---|---|
| A store that has it from a packager | Lists the recovered file as replaced, or keeps anything more: a channel, a hold or a longer retention | It joins the era, and all fetch its file by number |
| A store that remembers | Does either, or keeps nothing less. Also if two sites still follow it, or no two have had the recovered file | The same |
| Any other | Lists the recovered file, or keeps anything more | It stays unconfirmed and deletes nothing, until `apply` |

It also [waits for two sites of its group, and keeps its host's own version](node-gives-way-too-readily.md).

**Not chosen.** This was reasoned, and not built: a leap in the edition's own number. A stale `recover` would then outrank the newest file on an absent store or packager, also on older builds, and recordings would be deleted by it.
Nodes would drop their hosts' own versions of the file, and stores would take the leap for missed files.
Built and changed: a store that remembers first gave way to any file that it did not list and that kept as much. A stale, edited copy could so have undone a `distrust`.
A store that has its file from a packager first gave way unless that listed the recovered one. Nodes would then have gone on deleting by a stale, edited copy, where they used to leave it.
File times are still needed, since they decide before `recover` has run.

**Cost.** Two more fields in reports, one in the request for one, and two in `cluster-file.json`. Older builds ignore them, and their files are fetched by number as before. The operator's clock plays no part. If the stores' clocks are behind those of an earlier recovery, an absent node's file from that one is again ranked by its number.
If `recover` is run on a stale, edited copy that keeps all that the newest does, a returning node may now give way to it, and the later changes must be applied again. A node's edition can fall.
[Some cases remain](forgetful-stores-take-wrong-file.md).

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
