# Former holders are recorded in the plan

## The problem

When a channel changed its encoder or store, nobody wrote down that the old one had finished. Each reader guessed, and five open bugs were those guesses going wrong.

- A store that started took every encoder that *could* have had the channel for one with a backlog. It gave a drained one 10 s, which [lost backlogs](bugs/drained-encoders-backlog-is-a-gap.md), and any other five minutes, which [held outputs up](bugs/dead-former-encoder-holds-outputs.md).
- A new store spoke for its site at once, though [the old one might have missed the move](bugs/cut-off-old-stores-copy-is-a-gap.md), and it [refused the old one's slots](bugs/successor-cannot-offer-an-undecided-slot.md).
- `lockstep load` showed no channel on an encoder that still had a backlog, and `--can-stop` [overlooked heirs](bugs/can-stop-ignores-a-dead-heir.md).

## The decision

A change that takes a channel from a node adds a `config.Former` to the channel's record: the node, and the slots that it may hold. Stores and encoders have the same entry, and one pure function makes it for every kind of move.

| Who | Says | The entry |
|---|---|---|
| The node, in its report to the control members | It holds nothing more | Goes |
| An encoder's successor | It makes the channel from this slot | Ends at that slot |
| An operator, with `lockstep control release` or by removing the node | It is dead | Goes |

While the entry stands, the site's voter does not say "no copy" of an old slot in its range, the node shows the channel in `lockstep load`, and `--can-stop` needs its site if it runs.
Live slots never wait for it. The only bound is `wait_for_site`, as for an absent site. The entry bears on no vote: a former store lends, and only the voter set says who votes.

## Options

| Option | Result |
|---|---|
| End an encoder's range at the time of the change | Wrong. If the stores go down just then, neither encoder hears of it, and the old one makes the whole outage. So the successor ends the range |
| Record only releases, and work former stores out from the tenures | Not built. Every plan of an earlier release would have had unreleased stores, most of them long gone |
| Have the old store tell the new one through a peer | Not built. A drained store is stopped, so its word must outlast it, and the new store's restarts |
| A store's word once the move's slot is past | Wrong for a booking: its drain would have lasted until the match began. It speaks once no slot that is still to come is its own |
| Count each tenure's end that the old plan lacked | Wrong. Tidying a move away joins two tenures, which brought a released store back |
| Have a late successor wait for the old store too | It kept an outgoing voter from hearing that the site had no copy. Only the voter waits |

## What went, and what it cost

Deleted: the guess at who may have cut a channel, once the gate is open, the drained encoder's 10 s, the refusal of inherited slots, and the check of the version gate for former encoders.
No new duration bounds a slot. The product is about 850 lines longer all the same, with the fixes to placement and `--can-stop`. Most of that is the record, its two reports, the operator's command and the rehearsal of links, since the guesses were short and the fact has to travel.

Each move costs one more entry in the log for a store, and up to two for an encoder, in batches. A move that is made before the version gate opens is not recorded, so the guess serves until then; see below.

## The test, and what it found

`TestNoDrainOrStopThatIsPermittedLosesASlotOrLeavesOneCopy` plays drains, retirements, dead stores, stopped sites and outages on the simulator's real cores, with no archive recording.
It asks the code of `--can-stop` before each stop, forbids every gap, and demands each segment at one site as a site stops, and at two sites 40 s later. A segment is normally at two sites, so no stop could leave two at once.
Its sites have one encoder each, so former encoders have only unit tests. The older test of the API's guards stays, for retentions and deletions.

Its first 24 seeds found two more faults. A store presumed a peer down only while it heard the other peer of the same voter set, so it never made up for two that had both retired.
And a packager with no link to the stores did not ask an ended match's heirs for a segment.

| Rule taken out | Seeds of 24 that fail |
|---|---|
| A successor takes undecided slots | 4 |
| `--can-stop` weighs heirs | 4 |
| A store makes up for two retired peers | 4 |

On real processes, a drained encoder was released 1 s after it lost its channels, and a store 4 s after its last slot.

## A second reading

A model that wrote none of this read it, and tried it on real processes with two groups.

| Tried | Result |
|---|---|
| A booking is made again, or gets another `start`, while two of its stores and a packager are cut off | 4 of 4 slots had two outcomes. [It is now refused](bugs/rebooking-goes-back-to-a-dead-store.md), and [a narrower case](bugs/cut-as-a-booking-changes-stores.md) is closed too |
| An encoder with the only copies is replaced in an outage, and starts 20 s after the stores | No gap in 9 slots |
| The same during an upgrade, and 5 s after | 8 of 9 were gaps, and none on `c35a30af`. The guess is back until the gate opens, as `MayBeUnrecorded`, and there are none again |
| A store dies for good in an outage, and only its encoder has the slots | No gap in 4 |
| With a site away, one encoder dies, and 20 s later the other | No gap in 36 |
| `--can-stop` on a link that needs 8 Mbit/s, capped at 20, 5 and 1 | It agreed, refused and refused. Asking for 14 s raised the worst lag from at most 0.35 s to 0.59 s |
| Plain `status` meanwhile | It said that any site could be stopped. It now leaves that to `--can-stop` |
| A dead former holder | It holds no slot up for longer than `wait_for_site`, but `status` did not say what to do. It does now |

The guess can go once no release without the record is supported. If the gate opens while an unrecorded encoder is still away, the wait for it ends, and its backlog becomes late copies.

Two tests are stricter. The history of drains makes the same demands after a store's death as after a stop, and 36 seeds pass. The test of `apply` excuses a refused port only where a feed has kept its encoder.
The [2 s hold of uploads](bugs/restarted-store-in-reach-of-one-peer.md) was read and not run. It stands as a bound: an answer of 412 would end it only for encoders that act on one, and lose the others' uploads.
