# Each bench decides its successor

This replaces the mechanisms of [seats.md](seats.md) and [stand-ins.md](stand-ins.md), and the seals and handover of [changes-of-plan.md](changes-of-plan.md).
Those entries stay for the faults that they record.

## The problem

Nine seeds of a large sweep failed on a move with a second fault. We looked for a rule to add for each, and found one cause.

| Seeds | What happened |
|---|---|
| 900124227, 1000900284568 | A late store had the only copy of a slot. It was told to leave that slot to the old store, and then never spoke of it again. The slot became a gap. |
| 900001039, 900014699, 1000700289673 | A new store and one that had forgotten each needed the other's admission. Their peers differed on who had the site's seat, so that not even `recover` lasted. |
| 700078789, 700233363, 700084998 | Two peers had put a late move at different slots. A store that forgot could not get two admissions that agreed, and claimed for ever. |
| 1000700295753 | A store that had sealed for an end admitted nobody, and the end needed the store that it would not admit. |

**Who votes on a slot was never agreed.** Each store pieced it together from its grants, its fences, hearsay and the file. Two admissions were safe only
while no other site was moving, which took an order of moves, exceptions to that order, and checks on the exceptions. A half-finished
move had no way forward or back. Reviews had already found four ways to get two sets of voters in it.

## Options

| Option | Against |
|---|---|
| A rule for each kind | That was the fifth round of them, and each had made the next. |
| Let the cluster file's edition say who votes | It is not tied to a slot, so a late move loses the slots under way. A store that forgot still needs a second mechanism. |
| A mark on a slot's decree | The tracks are decided apart, and stores vote on later slots before this one is known. |
| **The three voters decide their successor, by Paxos** | A second, small Paxos. The slots at the boundary wait for it: two round trips. |

A *bench* is three members and a first slot. A member is one life of a store: it draws a new token when it loses its votes. So a move, a lost disk and a dead store
are one case, a new member, and an end is a bench with none. Any two members decide, which gives the old requirements for nothing: a living old owner and one peer, or else both peers.
A decided bench is a fact, so anybody may pass it on, and there is nothing to insist on or take back.

- **A promise seals.** The successor starts above two seals, so the old bench decides nothing there. A seal is never lifted. If the reason for it has gone, the bench is succeeded by one like it.
- **A seal has two slots.** New members must start above the sealers' offers too, or the third member could bring along a vote that rests on an old offer. An end need only be above
  their votes, and would otherwise be put off by any store that got the file late.
- **No clock decides where a store that forgot starts.** We thought of starting every successor a little ahead, to spare the live slot its wait. But benches only go forward, so one wrong
  clock would keep a site out for hours. Only a move starts ahead, by the earlier of two members' clocks.
- **A new member waits out its site's leases**, as a store that restarts does. Freshness is then one rule: two members of each bench, up to one of which two have voted for no successor.
  It had three, and leases did not count while a move was late.
- **A copy is lent by whoever has it.** A store follows the slots that the file sends to it, whether or not it votes on them. That alone mends the gaps.

`recover` takes the seats of a store's earlier lives, or adds the file's benches with no vote.

## What went wrong on the way

| Guess | What showed it | Mend |
|---|---|---|
| A store that recovers can simply take its old token back | Its peers were about to seat its new one. Most seeds of `recover` beside a move were late. | It answers to both. |
| Stores hear of a new bench from the peers that they vote with | A unit test: a whole old group that returns after `recover` talks only to itself. | A member sends its chain to each store that the file names and its bench does not. |
| Loans are enough for a late store's copies | A new scene, in which a whole group is late. The old stores had no uploads, and agreed on gaps for slots that every encoder still had. The old design had this fault too. | A stand-in that its encoder does not feed never says "no copy" by itself. |
| It can say so 10 s after the late store has its seat | 2 of 1,600 seeds were late with a real gap. | The late store says that it has none, and a peer passes that on. The timer is gone. |
| A founder should give up its seat if a peer founded with another store | One seed of 3,000: that peer had no seat either, so one voter was left, with no disk lost. | It keeps its seat, and asks for the next bench as well. |
| A stand-in is fed if an upload has begun there | Statements had come to count as that too, and one seed gave a gap. | It goes by complete copies. |
| No move needs `recover` | One seed of 2,000: a channel was added during a move, so its first store could not found it, and a second site lost its disk. | See [The first bench](#the-first-bench). |

## The first bench

At first each store took the first bench from its file, with the guard of [seats.md](seats.md#a-channels-first-voters). If a channel was added while its stores
were changing, stores founded it with different members, and sometimes no two counted each other: one of 1,900 seeds that focus on adding a channel. The guard also
trusted the file when two sites moved, or a move was called off, and that allowed two sets of voters.

| Option | Against |
|---|---|
| The edition that adds the channel names its first stores | Files are written by hand, and a store that skips that edition cannot work it out. |
| Refuse a file that changes a planned channel's first stores | Next week's channel would keep a dead store from being replaced. |
| All three stores must agree on the first bench | No channel could start while a site is down. |
| Take a peer's first bench | Old stores and new ones could each form a pair. |
| **Each site has one founder, and the bench is whoever they are** | One message. A new store may have to hear from its old one, or else from both peers. |

The sites never needed to agree on a bench. Any two pairs meet if each site has one voter, whatever its name, and that is a question within a site.
The seat starts with the store that would have had the channel when it was added. That store sits, or hands the seat to the next in its file's line, once and durably.
Who has sat is a fact, so anyone passes it on, and it corrects what the file said. A seat that nobody takes is like a dead store's: the other two fill it.

Retired stores get switched off, so a new store must be able to start the line itself. It may if it saw its turn begin while its file lacked the channel. We call that *hindsight*, and it is on disk.

| Guess | What showed it | Mend |
|---|---|---|
| The line need only go back one retention | 7 of 300 seeds of the new scene. The old store got its file late and no longer saw itself in line, while the new one still waited. | The line is all that the file says. No clock cuts it. |
| A turn has begun if its time has passed | The model: a store misses the file that calls its move off, and is later given an older one with the channel. | Hindsight grew only while both other sites were in reach and showed no newer edition. That was not enough; see below. |
| A store that forgot can found any channel that has not begun | A review: it may come back with an older file than it had, and have voted on the channel's successor. | It waits for that same condition. Envelopes carry the edition. |
| The old store can hand the seat straight to the last in line | The model: the one in between has hindsight, and sits too. | One step at a time. |
| Packagers know every voter from the tenures | One seed of 3,000: a founder that the newest file never gives the channel stood in, and nobody asked it for its segment. | Packagers and `apply` go by the whole line. |

The model runs the production `bench.Line`: 210,916 states for three stores and five files, and it needs each of six rules. The simulator no longer allows `recover` for a channel
that is added during a move, or after a disk that has been readmitted. Under those checks the scene "a channel is added as its stores change"
failed in 30 of 300 seeds before, all of them stalls, and in 0 of 3,000 after.

### Whose word gives hindsight

We suspected one hole: a move is called off, a channel is added, and the move is planned again for the same instant. The model had left that out. With it put in, the model
still held (302,175 states), because it assumes that a store's peers show it any newer file. That assumption was the hole. A test of real stores gave a site two founders in three ways:
a whole new group misses the files and hears only itself; two sites do; or a peer has accepted the file and not heard that it is in force.

The missing fact is *who must have accepted the channel*. That is two of the stores that served at the time, so only their word counts. Each envelope now carries
a store's testimony: the last change of its group's stores that has passed by its own clock, with a digest of that group's stores and channels. A store with a pending file gives none.
A change is *settled* once two sites' stores from before it testify with the hearer's digest, and the change before it is settled. Anyone with that digest passes it on.
Hindsight is then one time, and not a list. Edition numbers play no part, since hand edits raise them.

| Option | Against |
|---|---|
| Refuse a move for an instant that was called off | The stores that missed the call-off accept it, and can be two. |
| Only the old store's own word gives hindsight | A dead store gives none. Two of those, replaced months apart, would stop every new channel. |

## A go-between for motions

A store that forgot used to need only to reach both peers. With benches they had to reach each other. Now a member that cannot reach another sends its motion by way of the store
that asks for the third seat. That adds no risk: a motion is its author's durable record, and the model already lets one arrive at any time.

## Stores of the first release

Their records have no benches, so each store makes up a chain when it is upgraded, and its peers take that as decided. At first it took every move in its file.
A review found four faults in that, and `upgrade_test.go` has a test for each.

| Case | What happened |
|---|---|
| Moves at two sites were planned, and the new stores had never run | The last bench had one real member. The channel stopped there until `recover`. |
| A store was upgraded later than its peers, with a newer file | Its invented benches overrode the real ones, and unseated both peers. |
| A channel had ended before two sites replaced its stores | Both old stores gave up their seats, so the end was never decided. |
| A store forgot while its file lacked the channel | It kept its old grants, and later voted as the life whose votes it had lost. |

A store now takes only the moves that its grants and fences bear out, and the bench decides the rest. We also weighed following the file as far as the store's own votes.
That is unsafe: a new store can have voted on a slot on which its peers have only offered, and they would go on with the old one.

We had the first release's own code write 400 sets of disks, stopped at random among one to three moves, with stores that start late, lost disks and ends. They were
opened in any order, with links cut. None had two sets of voters or two outcomes, before or after. Those that stalled fell from 112 to 55. In 30 of the 55 the first release
would have stalled too, and `recover` cleared all. The other 25 had moves at two sites or more, with a new store still to be admitted. The first release also set fences on the file's word, when a store
founded a channel or was admitted, and those cannot be told from an admission. Hence the changelog's step to let a planned change happen first.

That trial also showed that a store which is replaced while it is down might never learn so, since it asks only about decided slots. Any part with the wrong bench now draws the chain.

## Results

| Scene | Seeds that failed before | After |
|---|---|---|
| A whole group comes late | 38 of 40 | 0 of 100 |
| Sites move in turn, through faults | 34 of 200 | 0 of 1,500 |
| A disk is lost as a channel moves and ends | 16 of 300 | 0 of 6,000 |

The old design was judged by the new checks, which allow no `recover` for a move. About 40,000 focused seeds ran in all, on the commits as they came,
and found the faults above. The area went from 1,501 lines to 1,292, and from 142 branches to 101. Three messages replace six, and one is new.

The model runs the production `bench.Record`: 965,279 states for two successions, and 561,232 for three leaders and a late message. The four faults of
[stand-ins.md](stand-ins.md#two-sets-of-voters) cannot be planted, since their rules are gone. It finds their nearest kin: a replaced store that still helps to seat others,
a seat that outlives its disk, a leader that ignores a vote, and three ways to break a seal. It does not cover `recover`.

One drill of a group's move under overload once gave 165 bad slots, and its logs were not kept. A late group gave gaps by logic alone, so that may have been the cause.

## What is left

- **Two sites whose old stores are both gone, and whose new ones have no hindsight,** cannot found a channel until an old store returns or `recover` runs. The old ones may have voted together.
  That takes old stores that are stopped while still in the file, before two sites' stores from before the change had run past it.
- **The upgrade with moves pending at two sites** can still stall, as above. Those stores have no record of who founded what.
