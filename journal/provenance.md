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

Now each store picks one provenance for the slot (`store/evidence/whole.go`), and its copies rank first in every track.

1. The pick is the provenance of a decided track. Failing that, it is one of which every track is in reach: first one that has a vote, then the active input, then the later anchor.
2. While none is whole, or a better one may yet be, the store waits until the slot's deadline. The gap of the missing track would have held the row as long.
3. A store seconds no track before it holds them all, so a site that is cut off between two tracks costs neither. That wait ends at the deadline too.

None of this applies once every site in reach has made some track with the same provenance, nor on a channel with one input while its copies agree. No message or stored byte is added.

| Of 2,000 seeds with bad inputs | Lost a track that a site in reach had with all the others | The same, with every site well or down throughout |
|---|---|---|
| Without the pick | 7 | 0 |
| With it | 4 | 0 |

So random faults show no clear gain, since they seldom take one stream from a site. The gain is in the cases that `store/filling_test.go` and `TestTracksStayInStepWhenThePrimaryHasOnlySome` play, which fail without it.

## What is left

Call a provenance *whole* if each track of the slot has a copy of it in reach within 1.5 segments.

**If no provenance is whole, a gap cannot be avoided.** A row with no gap has a copy of each track. If they are all of one provenance, that one is whole. Otherwise two of them are out of step, by a time that
no store knows if the inputs differ, and that only a new encoding could take out if the anchors do. To wait for more copies is what promise 5 bounds. This is limit 14.

**If one is whole, there should be no gap.** `checkWhole` demands that whenever a site in reach had every frame, and each site was well or down throughout the slot.
Under other faults a track can still be lost. No proof excuses that, so it is [an open bug](bugs/fault-splits-a-mixed-slot.md), and the judge counts it.

**A channel as `01d3ce3` ran it** meets neither case unless two copies of one slot differ in input or offset.

| Channel | Can they differ? |
|---|---|
| Outside encoders, or the synthetic one | No. Their copies have no provenance, or all the same. |
| One feed whose `offset` stays in force | No. Every copy has the primary and that offset. |
| One feed, with an anchor that a site's encoder has missed | Yes, while that site goes on by the old offset. |

The last row takes a site that is cut off while the offset changes, and that is back in time with a track which both others lack. After a jump of the timestamps such a site makes nothing.
With `new_offsets`, `01d3ce3` would have published the tracks of a site that missed the change out of step. But it never corrected drift, and the voters now do, once it is 2 s, or 6 s while a site is away.
There `01d3ce3` would have filled the track, and this release does so only if the site has the whole slot.
