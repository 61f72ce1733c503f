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

- Two tracks can be decided differently at the same moment, and one is then withheld though some input had both. An agreement on the whole slot would save some of those slots.
  It would not save one whose only site with the active input is cut off between two offers.
- While the active input has pictures at some site and sound at none, the sound is a gap, though the other input has both.
- Each part is a slot, so a segment can change input between two parts, on all tracks together. Forbidding that would turn the rest of the segment into a gap.

## Measured

In the simulator's seeds with bad inputs, each site is on the backup for an eighth of the time, under either of two anchors, during all the usual faults.

| Of 1,500 such seeds | Published tracks out of step | Withheld a track |
|---|---|---|
| Without step 1 | 11 | 0 |
| Without step 3 | 0 | 21 |
| As built | 0 | 11 |

The simulator's judges no longer call a gap avoidable, or demand a late copy, for a copy that does not go with another track of its slot.
