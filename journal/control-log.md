# The control log: members, lost disks and followers

## Problem

The plan moves into one replicated log ([plan-in-the-log](plan-in-the-log.md)). hashicorp/raft gives consensus, and assumes that disks keep what they are
given. Two members confirm a change; one stops; the other comes back empty or old, and forms a majority with the third. The change is gone, and the first member later
diverges in silence. The library also answers several disk errors with a panic, which would end the store that it runs in.

[switching-to-the-log](switching-to-the-log.md) says how nodes came to run on it.

| Package | Job |
|---|---|
| `control/raftlog` | A member: Raft, its transport and guard, proposals, snapshots, recovery |
| `raftlog/membership`, `raftlog/chain` | The pure decisions: admission, repair of the members; hashes, generations, forks |
| `control/follower` | A node's share, on disk; witnesses |
| `node/controlnode` | Joins those to the state, the API and `config.Live` |

## Old disks

An empty folder gets a new identity, and Raft's connections name the identity that they are for. The leader adds the new one as a learner, and swaps it for the old voter. An old folder passes that fence.

| Option | Result |
|---|---|
| Stamps, as stores have them: a member that is shown to have forgotten takes a new identity | Rejected by reasoning. The leader must sync the follower's stamp before each confirmation, or a restart of everybody loses the evidence. And with one member dead, the new identity cannot be voted in, even when the third has everything. |
| A member that restarts waits for both others | Safe, and what happens when there are no witnesses. But while a site is lost, any restart of a member would stop all changes. |
| **A floor on votes, with packagers as witnesses** | Chosen. It needs no extra write at a member, and no proof that the disk is old. |

Every member that opens an existing folder acts as if it were old. It asks the others for their terms and last entries, and then votes for no candidate below those, itself included.
So an old disk catches up under its own identity, where the first design had it join as a new member. If one member is absent, a majority of the witnesses stands in for it. They are the first two
packagers of each region, and each syncs the newest position that any member tells it. While a voter is absent, a confirmation waits up to 500 ms for them. They know nothing of terms, so the member then
jumps to a term above any that can have been used.

**What can still be lost.** A change is lost if it was on only two members, one of them dies, the other is restored to before it, and a majority of the witnesses never heard of it:
they were cut off, or the third member had been gone for less than half a second and both failed within a network delay of the answer. Two disks lost at once are the same, unless witnesses speak within 2 s.
A running member or a node that has the change then raises the alarm for a fork. A member that was restarted meanwhile has not applied it, and drops it without one.

**What waits.** With one member absent and no majority of the witnesses, a member that restarts takes no part, and says so. A recovery needs two of the three stores running, though their disks may be empty.

## Other decisions

- **The guard ends the goroutine.** No storage error reaches Raft. The guard stops the member and calls `runtime.Goexit`, which is a crash with nothing acknowledged. Blocking for ever would have hung
  `Shutdown`, so the member could not have tried again. Damage sets the folder aside; any other error is retried. A leader whose write takes 2 s falls silent, and another is elected.
- **A panic in the state machine fails one change.** The member restores its snapshot and passes over that entry. The hash records the skip, so a member that did not panic is found.
- **A proposer waits for its own replica,** and sends the entry to each leader in turn. Receipts make repeats harmless, for the next 32,768 changes. A barrier is an entry too, since `VerifyLeader` counts heartbeats that left before the call.
- **A format is the oldest possible disk.** Every member writes the same first snapshot, so no member founds the log alone. A formatted store that finds a plan at any node drops its own.
- **A recovery never has one voter.** It names the next folders of the stores that answer. A single voter that was restored could have elected itself.
- **A node with no share borrows one** from other nodes while no member has a quorum, without the catalog. That is how an encoder, or a store with a new disk, starts with every member dead.
- **A snapshot** is taken after 32,768 entries or 256 MiB of them.

## What the tests found

`membership` has a seeded model of Raft around the real decisions, which must also fail when a rule of admission is taken out. `raftlog` runs real members on a fake clock.
`test/control` runs processes, and checks a record of API calls with porcupine; `-rounds` makes it longer.
The long forms passed 4,000 seeds of the model, 250 schedules with real members, and a record of 4,274 calls through 72 faults. With the floor taken out, porcupine rejects the short record.

| Found by | Fault | Fix |
|---|---|---|
| Real members | The library sends a snapshot for ever to a follower whose next entry conflicts, or whose log reached beyond the snapshot | The guard answers for the snapshot's last entry, and restarts Raft after the second case |
| Real members | A leader that meets a higher term steps down without learning it, so one jump unseated every later leader | Members take terms from each other's reports |
| Real members | A new member that restarted before its first snapshot knew nobody to ask | It asks those who ask it |
| Both | A floor came from an uncommitted entry whose only holder then lost it, and nobody could be elected | Such a member is admitted again |
| Model | A leader of the old generation took the identity that a recovery had reserved | Only a founder may ask for that one |
| Model | A stale report had a live voter removed beside a dead one; a leader that removed itself had the longest log and could not stand | A removal must leave a living majority; a leader hands over first |

## Figures

`go run ./bench/control` has three members and four packagers as processes, with the reference delays, all on three cores of a busy machine.

| Measure | Result |
|---|---|
| 500 changes a second through the API for 30 s, with 10,000 channels and 100,000 ended; three runs | None failed. Medians of 88, 62 and 96 ms; p99 of 226, 154 and 236 ms. A member used up to 0.6 cores and 201 MiB. |
| The same for 100 s, which includes a snapshot; one run | None failed. Median 78 ms; p99 259 ms, which misses the target of 250. A member used 272 MiB. |
| A change that is sent as the leader's site falls silent; 18 tries | 0.8 to 1.7 s |
| An idle packager with 400 channels of its own, at 400 and at 40,000 in the cluster (`-channels`, `-ended 0`) | 20 and 19 MiB; 0.38% and 0.40% of a core |

These nodes carry no media, so the last row is Control's cost alone. The ended channels are copies of one record and have no history, so real ones take more memory.
