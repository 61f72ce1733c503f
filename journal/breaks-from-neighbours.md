# Breaks whose slots disagree

## The problem

Each slot's outcome repeats the breaks that touch it, and a playlist took each segment's `CUE` tags from that alone. Slots are decided side by side, so a cue that came with a backlog
could be in one and not in the next. An inserter then saw a `CUE-IN` with no `CUE-OUT`, or never got its `CUE-IN`. That was 4 seeds of 400 in a scene made for it.

## Options

| Option | Result |
|---|---|
| Rules about when to vote | [Four were built](bugs/late-cue-races-a-vote.md). The best left 5 seeds in 3,000, and none can close the race. |
| A break that has ended stays ended for the rest of the playlist | Not built. A segment's tags would depend on how far back the playlist reaches, and so change anywhere in a sliding window. |
| The segment before says what is running, and a live window needs one row more than it lists | Not built. No tag would ever change, but every channel would resume a slot later after a pause, for a race in one of a hundred outages that have a late cue. |
| The same, if the packager happens to know that row | Not built. Regions would differ. |
| The segment before says what is running, and a playlist's first segment goes by its own | Chosen. |

`cue.Following` is the whole rule. It takes two neighbouring outcomes, and returns the later one's breaks so that each opens and closes in turn. A break's identity is `Break.ID`, and its end is
the first `Closes` that this returns for it, so an output that cuts at breaks can use it too. Segments from before format version 5 keep their tags.

## What it costs

Where two slots disagree, the later one's tag changes once the earlier has left the live window. An inserter that follows the playlist has acted on it a window earlier, and one that joins then sees a playlist that pairs up.

**Wrong guess.** That a race only moves a tag by a slot or two. In one seed of 400, a return came when the backlog was partly decided, in three separate runs of slots. Its break is marked three times, where it used to end three times.
Date ranges are not mended, so a playlist has one for the break's start, and one for the first end that it lists.

## Two facts that were missing

A signal had one moved end, and now has [one for each length of break](bugs/stall-ends-an-inner-break-early.md) in its section. The first is coded as before, and the rest follow it.
A cue's [number](bugs/early-return-under-one-id.md) was in the section all along, so reading it changed no format.

No wait was added or removed. The code grew by about 100 lines, since these rules replace none.

## A second reading

A model that wrote none of this read it, and ran it on real processes.

- The stated limit covered more than a race forces. A tag that changes breaks promise 3, and an option above avoids it, so [the bug](bugs/late-cue-races-a-vote.md) is open again for that and for a break in pieces.
- With parts, rotating keys and a site killed, both regions had the same paired tags on video and text, and no live entry changed. A cancel that only a paused store had was listed as an incident.
- The simulator's scene lets 2% of its seeds disagree, and one more, where it excused one named seed. It also demands paired tags in every seed, which it did not before.
