# How the voters decide anchors and the active input

## Problem

A feed's offset came from the plan. In a model-run trial a head end's restart stopped all three sites for 64 s, though each encoder had logged the right offset within a second.
No encoder could use it, since each had measured a slightly different one. [The encoder's side](following-anchors.md) has an entry of its own.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides? | The channel's voters | The control log is off the media path, and a restart must be survived with no member alive. |
| What is one decision? | The whole record: 16 anchors of each input, 16 switches, and the streams | A log of anchors needs catching up and trimming. A mark on the lead track's outcome comes too late, since the slot cannot be encoded without it. |
| Who judges a feed? | The store. An encoder only says where its timestamps jumped | An encoder would need its host's clock and its usual delay. The first may be wrong, and it keeps no state. |
| Where does a new anchor put the feed? | Where each site's own feed would have been by now | The middle of the hosts' clocks would undo up to 2 s of drift at once, and lose a further slot. |
| How is drift corrected? | Half a second, between two segments, with 11 s of notice | Resampling needs all sites to agree on a rate, and changes every slot. |
| How does a decision cross a change of voters? | The instance goes on, and the newcomer takes over the others' promises and votes | Sealing it with the slots would put anchors into every message about voter sets. |

**The last choice is not airtight.** With a site down, a newcomer goes by the one other site after a second. If the silent site and the old member had decided something that the third never heard of,
there are two decisions by one number. `lockstep recover` can cause the same. So versions have a total order, and all stores end on one when they meet. Slots are still decided once.

**An edit of `offset`.** It is the first anchor if it puts the feed within `max_source_skew`. The distance from the hosts' clocks that it gives is recorded and kept, since a head end that stamps
the time of capture is meant to be behind. An edit before the start, or an entry of `new_offsets`, is a correction on the same condition. After the start the plan refuses an edit, as before.

**A site that differs** goes on air if it is the only one fed, but only 10 s after it last saw another site placed. Otherwise every restart of the true head end would air the wrong programme.

## What the simulator found

`test/anchorsim` runs real stores. Each of these was a wrong guess.

| What went wrong | The fact that was missing |
|---|---|
| A store that was paused for 4 s read a report of a jump by 4 s, and it fitted the old anchor. | Whether a report was held up. Two must now agree. |
| A new voter gave the plan's offset to another programme before it had heard the decisions. | That it was behind |
| With one link cut, a site with the wrong programme took itself for the only one fed. | Whom its peer hears |
| After all restarted, a slow site set the channel's time, and the others got a new anchor. | Its usual delay, which is on disk |
| A restarted store measured a jump of 1.4 s as none, by a clock that had crossed slow links. | The timestamp at which the anchor's time base began. Three changes of tolerances were tried first, and left from 4 to 8 of 80 storms failing. |
| With every disk lost, empty stores took their anchors from encoders that were running. | The offset that the encoder goes by |
| Once anchors named their first timestamp, no site took one for a jump over 10 s old, and they were decided without end. | That the offset was the site's own |

Where [two anchors overlap](bugs/anchors-of-quick-jumps-overlap.md), the copies of the later one win. Two limits remain by design. With only two hosts' clocks and no feed ever placed, nothing says which is right, so the earlier is taken.
Another programme whose timestamps are within 10 s of the true one's passes for a delayed feed, and is left to [the comparison of copies](best-copy.md).

## Measured

1,000 fresh seeds, each with four faults of the feeds during faults of a site, had no violation. Four runs of two hours, in which the two sources drifted 1% in opposite directions, lost no slot.
That is as much drift as four weeks at 30 parts in a million. What the voters' messages cost at 400 channels has not been measured.
