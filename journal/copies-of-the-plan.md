# Copies of the plan

## The problem

The plan leaves the log as exports, images and shares, and comes back through `apply`, `recover` and restored disks. Each copy is old or leaves things out, and its reader took it for the whole.
Model-run tests lost confirmed changes that way through [an export](bugs/applied-export-undoes-changes.md), [a restore](bugs/restored-stores-take-the-log-back.md),
[another cluster's image](bugs/recover-takes-another-clusters-plan.md) and [an encoder's share](bugs/recover-vouches-for-too-much.md).

## The decision

An export or image carries a `chain.Header`: its cluster, its position in the log, and what it covers. `History.Compare` says whether it is another cluster's, in the log's past, or has what the log lacks.
Only a copy from the past is merged or overwritten. A share had its cluster and position already, and is compared by the function under that one. What it covers follows from its node's tags.

## Finding what was edited in an export

| Option | Why not |
|---|---|
| Compare with the operator's own file, as before | The export was not made from it. |
| Refuse unless the plan is still at the export's revision | The archives' progress alone raises the revision every few seconds. |
| Put a hash of every key in the file | It needs no history, but adds a line of noise for each channel to a file that people edit. |
| Rebuild the export, and check its digest | The history lacks the order of nodes and the ladders of deleted channels, so sound files would be refused. |
| **Replay the history of each thing that has changed since** | Chosen. Where the history does not reach, the key's earlier value is unknown, which can only cause a conflict. |

Two edits of one export cannot be told from one edit that was taken back. `apply` refuses where the two readings differ, and takes the first line out of the file that it keeps, so that the usual cycle of copy, edit and apply never meets that.

What the last file said is recorded among the parts of the last applied file, under keys of its own. Members of `1de96a6f` store those like any others, so a mixed cluster has one state.

## Evidence

`TestConfirmedChangesSurviveAppliesAndRecoveries` makes histories of 150 calls, exports, applies and recoveries. It fails on `1de96a6f`. On the first version of the fix, 6 of 300 seeds failed:
a ladder of a deleted recording leaked into the plan, removals were passed over after a recovery, and a recovery left a channel that could not be read.
