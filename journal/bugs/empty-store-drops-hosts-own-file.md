# A store that started empty dropped its host's own folder and addresses

**Found by** a model-run test of the fix of [recover-goes-by-first-file](recover-goes-by-first-file.md), which caused the first half.

**How it showed.** After a rebuild or two lost disks, a store whose file had its own `data` took the other hosts' file. Its next restart left its folder behind, and it came up empty.
A host's own address for a peer was dropped too, and that took only one lost disk.

**Cause.** A store weighed its own file against the one in force only at its start, and only by its own folder and port. Once a peer had taken a higher number from a packager, the peer's file simply outranked it.

**Fix.** A node that started empty keeps its own file, under the other's number, if it has the same plan, was never replaced, and cannot be older than a change of addresses. It asks that whenever it would fetch a file.
A file that changes the plan records when the one before it was given: any file with its plan that was written since is a version of it. A file that stores took from a packager outweighs no such version.

**Not chosen.** Keeping every file with the same plan that is not listed as replaced. Hosts' own versions are never listed, so one from before a store moved would be kept for good.
Comparing with the time of the file in force: copies of one change reach the hosts in any order.

**Cost.** One more field in `cluster-file.json`, which older builds ignore. If a store remembers, and the last change kept the plan or was made by an older build, a host's own address for a peer cannot be told from an outdated one.
The file in force is then taken, as before. The store's own folder is kept either way.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`.
