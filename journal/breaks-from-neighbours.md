# Breaks whose slots disagree

## The problem

Each slot's outcome repeats the breaks that touch it, and a playlist took each segment's `CUE` tags from that alone. Slots are decided side by side, so a cue that came with a backlog
could be in one and not in the next. An inserter then saw a `CUE-IN` with no `CUE-OUT`, or never got its `CUE-IN`. That was 4 seeds of 400 in a scene made for it.

## Options

| Option | Result |
|---|---|
| Rules about when to vote | [Four were built](bugs/late-cue-races-a-vote.md). The best left 5 seeds in 3,000, and none can close the race. |
| A break that has ended stays ended for the rest of the playlist | Not built. A segment's tags would depend on how far back the playlist reaches, and so change anywhere in a sliding window. |
| The segment before says what is running, and a live window needs one row more than it lists | Put off for its cost to resuming, and [chosen in the end](#the-lead-in). No tag ever changes. |
| The same, if the packager happens to know that row | Not built. Regions would differ. |
| The segment before says what is running, and a playlist's first segment goes by its own | Chosen at first. A tag changed once the segment before had left the live window. |

`cue.Following` is the whole rule. It takes two neighbouring outcomes, and returns the later one's breaks so that each opens and closes in turn. A break's identity is `Break.ID`, and its end is
the first `Closes` that this returns for it, so an output that cuts at breaks can use it too. Segments from before format version 5 keep their tags.

## What it leaves

**Wrong guess.** That a race only moves a tag by a slot or two. In one seed of 400, a return came when the backlog was partly decided, in three separate runs of slots. Its break is marked three times, where it used to end three times.
Date ranges are not mended, so a playlist has one for the break's start, and one for the first end that it lists.

## The lead-in

A segment's tags are a function of its row and the one before, so a playlist needs that one too. It is the window's lead-in. A packager lists no window without it, and hands its cues to the renderer as `Listing.Before`.
`start=` playlists and outputs' own windows read it as they read any other row. An own window that retention has cut short starts a segment later. DASH and date ranges go by each row alone, and need none.

| Option | Result |
|---|---|
| Each segment goes by its own row again | No tag changes and nothing waits, but an inserter may never get its `CUE-IN`. |
| A lead-in of several segments, in which an end stands | Slots disagree in long runs. In one traced seed, a break came back 15 parts after its end and ran for 13, and then for 35 more. No length is enough, and [none can be](bugs/late-cue-races-a-vote.md). |
| Stores mend rows before they publish them | Not built. Resuming would need only the lead track's slot, and archives would hold the result. But a store lacks the slot before its low watermark, and before its tenure. |
| Stores may give up the lead-in as they may a live slot | Built, and taken out. Seven of the store's tests showed a gap where a slot's only holder used to be waited for. |
| One segment, which stores fetch with a short window | Built, and taken out. Four segments had to cross between sites and not three. After a 30 s pause on the simulator's reference links, live came back in 4.1 to 5.9 s, and three runs of six missed the 5 s limit. |
| One segment, whose running breaks a short window's first edge repeats | Chosen. Those six runs take 3.5 to 4.1 s, each exactly as with no lead-in. |

The slot that opens a [short window](short-window.md) is proposed only once the lead track is decided through a whole window before it. So its proposer knows the lead-in's cues for a fact, and under format version 5 appends them to the slot's own.
If both do not fit in 20 KB, which takes seven breaks with the longest sections, the packager waits for the lead-in's row.

**Cost.** A whole window that follows undecided slots needs one more of them, so its first edge can come one segment later. A `start=` playlist that begins just after a backlog waits for that, unless it begins with the live window.
Running live waits for nothing new, and the vote has no new rule.

**One exception.** A `start=` playlist that begins with an archive span goes by its first segment's own row. A hold or the retention may keep that span and delete the one before, and the URL must keep its bytes.
Two histories that differ only in the deleted row are then the same to every node. The playlist's tags never change and pair up, but if that very slot disagreed with the one before, its first tag is not the one that live had.
Keeping a span more for every hold would end that, as would a copy of the lead-in's cues in each index. The second makes the writing of every span wait for the one before. Neither was built, and it is [an open bug](bugs/span-opens-with-another-tag.md).

## Two facts that were missing

A signal had one moved end, and now has [one for each length of break](bugs/stall-ends-an-inner-break-early.md) in its section. The first is coded as before, and the rest follow it.
A cue's [number](bugs/early-return-under-one-id.md) was in the section all along, so reading it changed no format.

No wait was added or removed. The code grew by about 100 lines, since these rules replace none.

## A second reading

A model that wrote none of this read it, and ran it on real processes.

- The stated limit covered more than a race forces. A tag that changes breaks promise 3, and an option above avoids it, so [the bug](bugs/late-cue-races-a-vote.md) was opened again for that and for a break in pieces.
- With parts, rotating keys and a site killed, both regions had the same paired tags on video and text, and no live entry changed. A cancel that only a paused store had was listed as an incident.
- The simulator's scene lets 2% of its seeds disagree, and one more, where it excused one named seed. It also demands paired tags in every seed, which it did not before.

Another model read the lead-in and the window that follows retention, and found no wrong answer. Two real clusters ran for 135 s with ten cues each, four packagers killed, 44 and 60 s of retention, and outputs with a window and a delay.
In 387,000 entries of live, `start=` and outputs' playlists no segment's tags changed, and all four regions had the same bytes. Seven parts of the two fixes were taken out in turn, and a test failed for each. No slots disagreed in those runs.
