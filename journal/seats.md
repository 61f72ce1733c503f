# One mechanism for forgetting and for moving a channel

Claims and fences have been replaced: see [benches.md](benches.md). So have the first voters. Old disks and loans are as described here.

## The problem

Paxos breaks if a voter loses a vote. The starting design has two separate protocols for this: a store that forgot
announces a new incarnation, and a channel moves between a site's stores by a handover that the old owner and both
peers sync.

## Options

| | Against |
|---|---|
| The two protocols | Their crossings (the old owner is dead, the new one forgets in mid-move) each need an answer. A dead store could never be replaced by one of another name, since it cannot sync a handover. |
| Trust the cluster file | One stale file gives a site two voters. |
| One claim, admitted by both peers | A move needs both other sites up when it is announced. |

Both cases ask the same thing: may this process speak for its site on these slots, and from where is that safe? So a
store *claims* a range. Each peer moves its *fence* to it, durably, and answers with the highest slot for which it holds
anything binding. The claimant votes only above both answers. Every vote of its predecessor needed a peer's offer or
promise, so all of them lie below. The old owner is not asked.

Three things came out of working through the cases:

- A fence must stop what is *sent* as well as what is heard. An old owner that hears one peer's vote can add its own and
  announce an outcome that its successor knows nothing of.
- Below its first vote a store says "I abstain", or its peers would wait out their patience on each of those slots.
- Two sites that add a store in one change would each wait for the other's new store to be admitted first. A claim
  whose first stretch is not over yet therefore takes the whole tenure.

## A channel's first voters

Somebody has to start, so the first three take their seats on the file's word. One seed in over a million showed what that allows. A channel was added,
and then moved at one site before it had begun. Two stores missed the move; the third site was down, and got both changes at once. The old store and the new each
took the first seat, found one peer that agreed, and **decided different bytes.**

| Option | Against |
|---|---|
| Refuse such a move | A channel scheduled for next week would block every new store, and a store that was down cannot tell. |
| Every store with a `from` claims | After two sites have grown, neither's store could admit the other to any new channel. |
| Give the old store a tenure before the first slot | It would decide the init segments, with no encoder sending them. Stored grants would change too. |
| **A store claims if its last file, or at a start the last `retention`, had another store there** | Only if no other site differs, for the second reason. |

Our first version had two faults, which a review and a seed showed. Another site's earlier move counted as a second site, so growing sites in turn left the
later ones unprotected; only moves from this site's last one on now count. And any restart within `retention` of a move made new channels wait for
the third site; a store that has run before now knows that its own arrival is older than any channel that its disk lacks.

The hole remains if a second site moves the channel as well and both old stores stay on the old file. The manual says so.

## Knowing that a disk is old

A counter alone is not enough: a restored disk counts up again, and passes the witness's figure. A stamp is therefore
(incarnation, random boot id, position), and a store keeps where each of its last 256 starts ended. A witness moves on
to a new boot id only after the store has said that it checked that witness's very stamp. Without that, the first
heartbeat of a restored store would overwrite the evidence against it.

A starting store waits 2 s before it acts. That was needed anyway, for the leases of its last life, and is ample for
every witness in reach to be heard.

## Init segments

They are decided like slots, but travel with the votes and live in the votes log: they are under a kilobyte, and never
expire, so in the media log each would pin a file for ever. A store does not offer a peer's init segment as soon as it
hears it. It gives its own encoder a segment's time first. Otherwise the first site to start would win, even with the
wrong settings, and the two correct encoders would be refused for good.

## What the audit found

A store came back empty while a second site was down. Its encoder made a slot whole, and the third site lost 300 ms of
it. Once admitted, the store abstained from that slot, and the other two rightly agreed that *they* had no copy: a gap,
with the segment on a healthy disk. It cannot offer the copy, since it may have offered another before it forgot. So it
lends it: the digest travels beside "I abstain", counts for nothing, and a peer that has no copy fetches it and makes the offer.

At first a peer fetched only once it had said "no copy". One seed in 300,000 showed that this can be too late: the peers' encoders had made nothing of a part, not even a short copy,
so they said it only at the deadline, and the lender had died again 0.6 s before. Now a peer takes the loan once its own copy is `repair_after` late and is not on its way.

## A store that forgot while a move was planned

Of 300,000 fresh seeds, 11 were late. Seven had one cause. A claim ends with the claimant's tenure, so a store that forgot
got its grant back only up to the planned move. It then had nothing to hand over, and could not answer for the later slots to the other
sites' new stores, whose grants ended there too. Two new stores each needed the other's admission, and the channel stopped.

| Option | Against |
|---|---|
| Seat a first claim past the end of an admitting peer's grant | That peer may have handed the slots over in its last life, so a slot could have two sets of voters. |
| Let the store claim for ever | The claim would move the fence of a successor that is already admitted. |
| **Grant what both peers still keep for it** | Nothing comes back if a peer has already admitted the successor. |

A handover starts when a peer moves its fence. So where both peers hold the slots, deal with each other and still deal with the store, nobody has
succeeded it. An admission's `Until` now says that too, and no fence moves. The seven seeds pass, and so does a unit test that failed before.

The other four are not mended. In one, a site lost two disks in a row just after another site's handover. Two are of "a site returns
empty-handed under load", with over 100 calls waiting at a store. One is of "stores restart in quick turns" in a crowd.
