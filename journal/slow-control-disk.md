# A control member with a slow disk

## The problem

In a large run, one member's syncs took 1.4 s. Bookings then took up to 10 s, and those with little notice were refused. Nobody had traced it.

We reproduced it on real processes: three sites with round trips of 20, 50 and 60 ms, and strace holding each of one store's syncs for 1.4 s. For 25 s, ten bookings a second went to the
three members in turn. Each had 6 to 8 s of notice, no idempotency key and no second try. Each row is one run.

| Slow disk | Build | Median; p99; worst, in s | Answered 503 | Elections |
|---|---|---|---|---|
| None | Before | 0.09; 0.19; 0.19 | 0 of 96 | 0 |
| None | After | 0.09; 0.24; 0.24 | 0 of 97 | 0 |
| The leader's | Before | 0.32; 4.71; 4.77 | 64 of 234 | 1 |
| The leader's | After | 0.20; 0.58; 0.70 | 0 of 233 | 1 |
| A follower's | Before | 0.17; 4.64; 4.80 | 66 of 236 | 0 |
| A follower's | After | 0.16; 0.44; 0.47 | 0 of 237 | 0 |

We expected the leader to be the whole of it. It was the lesser part, since a leader whose write took 2 s already fell silent. Most failures were calls made **at** the slow member, leader or not.
A member answers from its own state, and applies an entry only after two writes: the entry, and the record of its commit. Each write is two syncs, so that is 5.6 s, and a call has 4.5.
A client then went on to the next member, by when a short notice had run out.

## What was built

A member times its writes, and says in its reports which disks it knows to be quick. It has a *stand-in* if its own is slow, and another member is in touch with a majority of quick ones.
`membership.StandIns` is that rule. A member with a stand-in goes on voting, and leaves everything else to it.

- **It gives up the lead.** Raft's own transfer waits for its main loop, which is waiting for the disk. So the member sends the stand-in Raft's `TimeoutNow` itself, which only starts an election.
- **It passes API calls on,** with the user's name and role. A store is believed in that, since it could as well put any entry in the log.
- **A change that is under way is proposed again at the stand-in,** under the same ID, so it is made once. On a quiet log the first call is what shows the disk to be slow, so without this that call would always fail.
- **Nodes follow the plan at another member,** or they would hear of a booking after its start.
- It tries its disk once a second, so that it comes back though the log is idle.

A leader writes first, so when all disks turn slow it is the first to know. It therefore has the others try a write before it gives way. With all slow, two slow, or one slow and one away, there is no election.

## Options not taken

None of these was built.

| Option | Why not |
|---|---|
| Answer 503 at once, and name the other members | Lockstep's client would move on, but a scheduler with one URL would be refused for as long as the disk is slow. |
| Feed the slow member's state from the leader, past its disk | The member could then be ahead of its own record of commits, on which the detection of forks rests. |
| Repeat a call that is under way as a whole | That is safe only with an idempotency key. |
| Judge a booking's notice from when the call arrived | The notice is for the nodes, which would then have less of it. |
| Try every disk all the time | Each try would delay real writes on a slow disk that the quorum needs. |

## What stays

- If the quorum needs a slow disk, calls wait for it, and at 1.4 s a sync they fail.
- A member of the last release neither stands in nor counts as quick.
- A call that changes the nodes, or moves a channel's or a blackout's end later, reads its member's state after the change. If the disk turns slow just then, it waits for the disk, and may get 503.
- The rule that silences a leader after a write of 2 s stays, for a disk that has hung while there is no stand-in.

## A second reading

A model that wrote none of this found two wrong answers, with one cause. When the stand-in finished a change that was under way, the slow member went on with its own state, which lacked that change.
A later `end` then got 200 though no store had confirmed it, and a change of the members got 200 before the log had passed to them. Only blackouts had a barrier there. One barrier now serves all three.
The tests are `TestAnExtensionThatAStandInCommitsStillWaitsForTheStores` and `TestAChangeOfMembersThatAStandInCommitsStillWaitsForTheHandover`.

It found no fault in who may pass a call on. Only a store of the plan may, and the stand-in checks the user's role and revocation again.
