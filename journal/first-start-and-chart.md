# A first start with no `format`, and the Helm chart

**Problem.** A store must be formatted once, and never after a lost disk. A pod cannot tell the two apart, so a model-run trial found that Lockstep could not be put on Kubernetes.

| Option | Why not |
|---|---|
| A Helm hook that formats at install | A second install over lost volumes would format them. It also does nothing for three Kubernetes clusters. |
| The control log records each store's first start | There is no log before the first stores are formatted. A store formatted by hand could vote before the record was made. |
| Ask the peers whether they have heard this store | They cannot say if they have lost their own disks. |

**Choice.** A store votes only by a plan, so the cluster is new exactly if no store, packager or archive has one. With `--format-if-new`, an empty store asks them all. Otherwise it starts as one that has lost its votes, which is always safe.
I thought that stores which are added later needed nothing more. That holds for one that joins a group, which its peers admit. But in a trial, a new group's three empty stores each waited for another to vouch for it. So a store also formats if a member with a quorum says that no active channel is of its group, or names it as a first voter.

The members make the first plan, so they wait until the other stores are formatted. Otherwise the three stores of a group could all come too late, and none could admit the others. Only one member can come too late, since a plan needs two.

It is a flag, and not the default, because an archive that is not mounted looks like a new one. That matters only when every disk of every node is lost, where an operator on ordinary hosts is following the manual anyway.

**The chart** reads its nodes from the cluster file, so that nothing is said twice. Each node has a StatefulSet of its own, since a pod should see only its own key. A rolling update would restart all of those at once, so they are updated on deletion.
A guard pod whose readiness probe ran `--can-stop` could make a disruption budget ask it, but would load the links with the whole bitrate at every probe. A `preStop` hook asks only when needed, though it can only delay.

**A company's authority.** Nodes trust the intermediate that signs for them, and not its root, since any other authority below that root could otherwise make an admin. A cluster's id comes from its first authority's key, and an outside certificate cannot inherit it, so `ca.pem` may state it in a line of text.

## A second reading

**"The plan gives it no channel" did not prove that a store had never voted.** A recovery of the log can lose a channel that its stores still have, and that channel can come back with its first voters. A store that lost its volume meanwhile was formatted as new, and took its seat again with no votes, unless a peer that remembered it was in reach. This was found by reading.
The member now answers with the plan's edition, and the store is formatted with a `voterset.Memory` that begins after it. On any older channel, its peers must admit it.

**A channel that was booked on a new group before its stores first started** still needed `recover`, since those three looked exactly like three lost volumes. The log [now records the first start](bugs/added-group-with-a-channel-needs-recover.md) of a store that it adds.

A model that wrote none of the record of first starts read it for a way in which an empty or old disk could vote as a new one: under a name that was used before, on a borrowed share, or after a recovery. It found none, and ran no new case.
