# Keeping a slot's tracks to one input and one anchor

## Problem

Each track of a slot is decided by itself, so [the pictures could be the primary's and the sound the backup's](bugs/filled-slot-mixes-inputs.md).
Two anchors of one input could mix likewise. That must not happen under any order of messages or any loss of disks, and a healthy slot must wait no longer.

## Options

Only the last was built. The others were reasoned through.

| Option | Verdict |
|---|---|
| Rank the inactive input first, if only it has every track | The active input's pictures can have two offers before any store hears that its sound is lost. |
| Offer no track until the site has made them all | Every track waits for the slowest. A site that is cut off between two offers still mixes the slot. |
| A store binds itself to one input at its first vote in the slot | It can stop a channel. A votes for the primary's pictures, B for the backup's sound, and C dies. Either may be decided, so a ballot must carry both, and neither store may vote for the other's. |
| It binds itself at its first offer | With one site down and the other two bound differently, every track is a gap, though both sites have the whole slot. |
| Two stores promise for the whole slot before a filling copy is offered | It is a second agreement, with its own records, repeats and recovery. It must also order anchors, and stores may disagree on which input is active. |
| **Decide the tracks as before, and publish only those that go together** | Chosen. Safety rests on one pure function of the outcomes, so ballots, lost disks and moves need no new argument. |

## The design

A copy's *provenance* is its input and its anchor's offset. It is part of `outcome.Value`, so it follows the bytes through fetches, loans, restarts and the archive.
The anchor's name was the first guess, and was wrong: an encoder's run goes on under a new anchor with the same offset, so one site's tracks could have differed in it for hours.

1. `Row.Published` keeps the provenance that most tracks have, and the primary's in a tie. Other media is *withheld*: packagers get a gap. Stores give each other the row as it was decided.
2. A store that recovers from a packager learns such a gap while its peers have the media. The gap keeps the provenance, so that is not taken for a second outcome.
3. Once one track is decided, a site sets aside its own copies that do not go with it, as if they had gone bad. The gap rule then waits for a copy that does. Safety does not depend on this step.
4. A clip uses a late copy only if it goes with the slot's archived row, and with the clip's other track.

A healthy slot has no further message, sync or wait. A feed's value grows by 7 or 8 bytes, and other channels' bytes are unchanged.

## What it costs

- While the active input has pictures at some site and sound at none, the sound is a gap, though the other input has both.
- Each part is a slot, so a segment can change input between two parts, on all tracks together. Forbidding that would turn the rest of the segment into a gap.

## Measured

In the simulator's seeds with bad inputs, each site is on the backup for an eighth of the time, under either of two anchors, during all the usual faults.

| Of 1,500 such seeds | Published tracks out of step | Withheld a track |
|---|---|---|
| Without step 1 | 11 | 0 |
| Without step 3 | 0 | 21 |
| As built | 0 | 11 |

## Picking a whole provenance

As first built, the best copy of each track won by itself. That lost tracks with no fault of any store. One site has the primary's pictures and no sound, and two have both from the backup:
the pictures were published, and the sound was a gap. The judges excused every copy that did not go with its slot, so they never said so.

So each store picks one provenance for the slot (`store/evidence/whole.go`), and its copies rank first in every track.

1. The pick is the provenance of a decided track. Failing that, it is one of which every track is in reach: first that of the latest vote on the lead, then the active input, then the later anchor.
2. While none is whole, or a better one may yet be, the store waits until the slot's deadline. The gap of the missing track would have held the row as long.

| Of 2,000 seeds with bad inputs | Lost a track that a site in reach had with all the others | The same, with every site well or down throughout |
|---|---|---|
| Without the pick | 7 | 0 |
| With it | 4 | 0 |

So random faults show no clear gain, since they seldom take one stream from a site. The gain is in the cases that `store/filling_test.go` and `TestTracksStayInStepWhenThePrimaryHasOnlySome` play, which fail without it.

## Agreeing on it in the lead track

Stores that pick alone can pick differently, and [a fault then split the slot](bugs/fault-splits-a-mixed-slot.md). Only the last of these cures was built.

| Option | Verdict |
|---|---|
| One agreement on the whole row | It needs new records, and replaces the agreement of every channel. |
| Cast first votes on all tracks together, and let a later ballot discard one that does not go with the lead | It saves a message while a site is away. But safety would rest on every store always obeying the rule, in healthy slots too. |
| **Hold votes back until they cannot split the slot** | Chosen. Paxos is unchanged, so lost disks, moves and parts need no new argument. |

The rules are in `store/policy/whole.go`. They apply to a feed's slot unless all three sites have made it alike.

1. A site votes for a copy of the lead only if it holds every track of that provenance. It fetches those that it lacks. So once the lead is decided, two sites have the whole slot.
2. It votes for a copy of another track only once the lead is decided, and only if the copy goes with it. If the lead is a gap, no provenance is whole, and the pick alone guides the rest.
3. Offers are not held back, since two that match only open ballot 0. A site that has spent its offer on another provenance lends its copy of the pick, and may propose that in a ballot.
   The model therefore lets a free ballot propose any copy, offered or not.
4. A pick whose tracks do not come in time is passed over, if another is whole.

After the deadline, the first two rules give way in three cases, since a slot must end. No other provenance is whole, or no copy of the lead's is in reach.
Or every ballot that the site could hold is bound to the copy. Or the site still lacks the pick a segment later, and no fetch is under way.

| Runs in which one site fails as it offers, votes or decides, in mixed slots | Runs | Lost a track | Late, or the worse input |
|---|---|---|---|
| With the pick alone | 1,500 | 59 | 0 |
| Rule 4's time ran during the wait for evidence, so two sites passed over each other's pick | 1,500 | 0 | 10 |
| The further segment was counted from before the deadline | 1,500 | 2 | 0 |
| Any vote on the lead counted, so two sites that had voted differently each kept to its own | 3,500 | 0 | 1 |
| As built | 2,000 | 0 | 0 |

Sweeps with bad inputs and parts showed two other things, and neither is a gap.

- In seeds 1270000000260, 1270000000505 and 1270000000621, a damaged copy beats a sound one. The site with the sound one has an encoder that makes no progress reports, and its store had just said that it had no input.
  That was [an older bug](bugs/trailing-parts-not-awaited.md).
- Seed 1270000000374 is late, as stores with little to spare come back. The lead's only offer came 1.8 s after its copy, for a reason that was not traced.

**Cost.** A slot that all three sites have made alike goes as before. While one site's evidence is missing, the other tracks' first votes follow the lead's second.
A feed's row then takes one more message and one more sync, which was not timed. Channels without feeds are untouched.

## What is left

Call a provenance *whole* if each track of the slot has a copy of it in reach within 1.5 segments.

**If no provenance is whole, a gap cannot be avoided.** A row with no gap has a copy of each track. If they are all of one provenance, that one is whole. Otherwise two of them are out of step, by a time that
no store knows if the inputs differ, and that only a new encoding could take out if the anchors do. To wait for more copies is what promise 5 bounds. This is limit 14.

A second reader, also a model, checked that. It holds for the copies that encoders have made, with these notes.

- The 1.5 segments are promise 4's term. Promise 5 shows only that some such term is needed.
- For two inputs, these runs look the same to every node. One site has only the primary's pictures, and the others only the backup's sound. In one run the two are in step, and in the other the backup is a second behind.
  A full row is right in the first and wrong in the second.
- For two anchors there are no such runs, because the difference is known. That half is [a stated limit](bugs/track-of-another-anchor-is-a-gap.md): no store asks an encoder to make a slot again.

**If one is whole, there is no gap.** `checkWhole` demands that whenever a site had every frame, and it and one peer were well and linked, whatever became of the third. Any other gap is judged by the same test of reach.

**A channel as `01d3ce3` ran it** meets neither case unless two copies of one slot differ in input or offset.

| Channel | Can they differ? |
|---|---|
| Outside encoders, or the synthetic one | No. Their copies have no provenance, or all the same. |
| One feed whose `offset` stays in force | No. Every copy has the primary and that offset. |
| One feed, with an anchor that a site's encoder has missed | Yes, while that site goes on by the old offset. |

The last row takes a site that is cut off while the offset changes, and that is back in time with a track which both others lack. After a jump of the timestamps such a site makes nothing.
With `new_offsets`, `01d3ce3` would have published the tracks of a site that missed the change out of step. But it never corrected drift, and the voters now do, once it is 2 s, or 6 s while a site is away.
There `01d3ce3` would have filled the track, and this release does so only if the site has the whole slot.
