# A move happens when it is committed, not when it is due

The old store still stands in, but claims and handovers have been replaced: see [benches.md](benches.md).

## The problem

The old owner gave its slots up when it read the file. A new store that was not running at its `from` cost its channels that
site, and with another site down they went off air. With groups, a whole group may be late.

| Option | Against |
|---|---|
| Hold the file back until the new store has accepted it | It reverses the order of the manual's steps, and does nothing for a store that dies in between. |
| Let the late store claim from its `from`, and abstain | The slots under way lose their site's vote, and with a site down they stay undecided. |
| **The old owner stands in, and the late store claims from a slot ahead** | The real boundary differs from the file's. |

Not giving up was a rule to delete: the old owner keeps its grant, and its peers their fences. Seats are now drawn from those. Safety
still rests on claims alone, and what a peer says of stand-ins is only a hint of what to claim.

Late moves must keep their order. If two sites moved at once, each new store could be admitted by the other's old one, which
might not know that it had been replaced. So a peer admits no move while an earlier one is uncommitted.

A packager needed the word of the store that the file names. Now two stores will do if each says that it holds its site's every slot and
deals only with the other. Replacing either takes one of them, so neither has been. Their leases do not count, so while a site is down and a store is late, each
request waits for a question.

## What the simulator found

None of it was a wrong answer. All of it left slots with no voter at one site, which stopped a store that later forgot from being admitted.

| Fault | Seeds | Mend |
|---|---|---|
| One peer admitted the claim and the other put it off; or a store that forgot kept a stale fence | 13 of 700 | A claimant insists on what one peer has admitted. Fences shape seats only where there is a grant. |
| It stopped insisting at a reload, or took a later hint after an admission | 2 of 700 | Insisting is on disk. |
| The stand-in had given way to a claim that everyone else had forgotten | 1 of 2,500 | It says so when asked, and the new store claims the slots. |

The counts are of seeds that focus on a move that two sites miss. In the exhaustive model an owner votes whatever its file says (291,256 states), but only one site moves.

## Two sets of voters

Neither tool crossed several moves with a lost disk and cuts of single links. A review did, on the real cores: six stores, each link cut at random, and
one demand, that no slot has two pairs of voters with no store in common. It failed in 1 of 400 seeds, and in 4 of 1,500 with more lost disks. There were four faults.

| Fault | Mend |
|---|---|
| All three sites moved, and the first new store forgot. The two old stores admitted it: one had handed over, and the other did not know that it had been replaced. | An admission says where its sender's grant ends. A store is seated only as far as both peers hold the slots and deal with each other. |
| A new store kept an admission from a peer that then forgot, and that the old store admitted again. | An admission names the third site's incarnation, and an older admission from that site is asked for again. |
| We first applied the first mend only to a store that forgot. But such a store insists on its claim, which skips the order of moves, and a first claim then overlapped it. | The rule holds for every claim. |
| With no lost disk: a store had admitted another site's successor, and handed over through that site's old store. Its own successor took the old store for its peer. | A store hands over only through a peer whose fences are its own. |

The first mend alone left 3 of 2,000 seeds, which is how the second fault showed. With two, 2,500 passed, and 2 of 12,000 showed the others.
Run it with `go test ./internal/store -run LateMoves -late-seeds 12000`.
The price, by reasoning: if two sites' claims are each half admitted, and an old store cannot hand over, each waits for the other.

## Peers that differ on where a move was

One peer had admitted a late store from its `from`, and the store had then left those first slots to its stand-in. When the third site forgot, it took that
peer's fence with its first grant, so its next seat began at slots that the late store did not hold, and was refused for good (1 of 300,000 seeds).
A seat whose start is granted and disputed now ends with the grant, and the rest is claimed apart. That only shapes seats, as hearsay already does.
Splitting every seat at the end of its grant would be simpler, but would also change what is claimed after a move is called off. We did not try it.

## Removing a stand-in

The rule for removing a store counted `retention` from its `until`, so one that was still voting could be removed. Only the store knows, so `lockstep apply` asks it.
A refusal at every node would also catch edits by hand, but a dead store must stay removable, and nodes that judged that differently would follow different files.

# An offer is never dropped

A store that was restarted on a wrong epoch wiped the channel if it had not voted, offers included. Back on the right epoch, and after
`recover`, it could offer other bytes for the same slot.

| Option | Against |
|---|---|
| Wipe under a new incarnation | One channel's mistake unseats the store on all. A peer may already have voted on the old offer. |
| Keep the old timeline's records aside | A new stored format, and an hour on a wrong epoch is thousands of them. |
| **Never wipe what binds, and bind nothing until a peer has the same timeline** | One round trip when a channel is added. |

A store that is alone in its mistake has then nothing to keep, and one that had offered rightly is halted until its file is mended.
