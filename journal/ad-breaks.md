# Ad breaks

## The problem

A cue is a few dozen bytes that may reach one site, two or three, seconds ahead or just too late. Manifests must stay a pure
function of outcomes. A site that missed a cue looks, to the vote, just like a site with nothing to say. And a viewer who joins in
mid-break needs a tag whose slot has left the window.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A cue track, decided like any other | An idle copy is complete, so two sites that missed a cue outvote the one that heard it. It costs a seventh vote for every slot of every channel that might have a cue, must be configured, and holds the edge when it is late. |
| Read `emsg` out of the decided segments | Manifests would need media bytes. The cue goes with the sender's copy, and with the pictures in a gap. |
| Decide each cue by itself | A second protocol, and a packager could not know that it has all the cues of a slot. |
| Move a segment boundary to the splice | It breaks the first promise. |
| **Put the breaks in the lead track's decree** | |

The slate is decided this way already, so votes, records, rows, repair and the archive carry breaks with no new rule.

## Decisions

**Stores share what they hear, and not what they conclude.** Signals are a set that only grows, so loss and order do not matter. Breaks are a pure
function of that set, and a property test shuffles it. Sites that have talked therefore make the same offer, and ballot 0 decides as usual.
If they differ, the higher ballot that differing offers already cause settles it. The set goes ahead of each part, so a leader has heard its voters' signals.

**A break says where it opens and closes, as times.** The first sketch had a flag, "opens in this slot". But one decree covers a whole range of gaps, and ranges
are cut differently at each store. With times, each slot of a range picks out its own tags, and parts join into segments by a union.

**What is decided outranks what is heard.** A store learns breaks from outcomes, and a later signal can only end one. That is also how a break survives the
restart of every store: the last decided slot has it. Signals are saved only so that [a cancel is not forgotten](bugs/cancel-forgotten.md).

**The `ID` is a hash of the whole start.** Two slots are decided apart, and might in principle disagree about a break. They would then list two breaks, and never change an attribute.

**Tags fall on the slot that holds the splice,** and not at the nearest boundary, which would halve an inserter's error. With the nearest, a splice late in a
segment is listed only with the next one, after a low-latency player has passed it.

## Cost

A slot with no break has the same bytes on the wire, in the votes log and in the archive: a spare bit among the marks says that cues follow. The golden files did not change.
In memory it is not quite nothing. A choice grows from 76 to 88 bytes, and holds a pointer, so the collector now scans ledgers. That was not measured.

## What was checked

- In the simulator one site alone hears each break, each in turn, and then a site, a store, the pictures or the source is lost. In 200 seeds every break was in exactly its slots.
- With every store and encoder killed in mid-break, for up to 50 s, the break went on from the outcomes alone and ended on time, in 100 seeds.
- Under the whole menu of faults, in 400 seeds, no break was invented, opened twice, or went on after its end. The last is possible in principle, and the manual says when.
- With the cue withheld from two sites, hls.js, Shaka (HLS and DASH) and dash.js each raised the event once. In three runs they did so between 1 frame early and 5 late.
- All four raised it at once on joining after the splice had left the window. The price is repeats: with a gap in the break, and so three Periods, dash.js raised it
  three times and Shaka five. Listing the event only in its first Period would spare that, but would have to move it when that Period left the window.
