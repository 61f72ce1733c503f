# One declared wait for subtitles

## The problem

Subtitles had 100 ms after their pictures, and three forecasts said when to wait longer or not at all: whether a site's subtitles had stopped, whether a slower site was
bringing them, and whether old ones gained on real time. Each lost subtitles that had been answered with 200. In the store's rig, subtitles that came 0.5 s after their
pictures were dropped in 10 slots of 10, with no error and no late copy. Three open bugs had the same cause, and the fix for one had caused another.

## Options

| Option | Result |
|---|---|
| Better forecasts | Not tried again. A slow backlog and a steady delay send the same bytes until the first gain. |
| Wait for each slot's pictures, and no longer | Built earlier, and taken back for a test's limit of 100 ms. It would still drop whatever is later. |
| Count the wait from each site's own pictures | Not built. It would serve a slow site that alone has subtitles, but any slow site would then hold every slot without them, by a time that nobody declared. |
| One declared wait from when the pictures are decided, and late copies after it | Chosen. |

How long pictures waited for text, in the simulator, on 12 clusters of 12 slots each (median and worst of the slots after the first):

| Sites with subtitles | Before | With the default wait of 1 s |
|---|---|---|
| All | 0, 5 ms | 0, 75 ms |
| One | 0, 155 ms | 0, 390 ms |
| None | 0, 45 ms | 1,095 ms, 1,385 ms |
| None, and a site dies | 0, 15 ms | 1,085 ms, 1,310 ms |

The first column is from [the earlier entry](subtitles.md), and so from older code.

## What it costs

- A channel whose subtitles have stopped is a second further behind.
- Subtitles that only a site over a second behind has, or that an outside encoder resends over a second after their pictures, used to be published if the forecast was right.
  They are now late copies, unless the track declares a longer wait.
- A late copy of subtitles is in the archive, and no manifest or clip shows it.

The wait ends at the slot's ordinary deadline, so promise 5 does not depend on it. A store still waits longer for subtitles that it has refused, or that its encoder says it owes:
those are facts, and not forecasts.

## What went

`ingest/text_pace.go`, `supply/text_slow.go`, the status of a text track between stores, two of the three functions in `gaprule/subtitles.go`, and the rule that gave a slot up before its end.
`TextGrace`, `subtitlerLead` and `longestGain` gave way to one wait in the plan.

The earlier test allowed 100 ms at the median and 1 s at worst. `TestSubtitlesHoldThePicturesOnlyForTheirWait` allows the same beyond the wait, and also demands the whole wait.

## A second reading

A model that wrote none of this read it, and ran it on real processes.

- Late subtitles could be had only by taking archives' objects apart. `lockstep archive subtitles` now exports them. With two encrypted channels, one in parts, and a site killed, the 16 segments of each that came in time were published, and the 6 that came 4 s late were exported.
- One replaced test allowed a second for a wait of 100 ms, and now allows only the wait and a ballot. The other tests that declare a wait are as strict about it. They no longer show that a slow site's subtitles air by default, and those do not.
- A rolling upgrade from `c35a30af` followed a pause, with breaks and late subtitles. Of 150 answers, 148 kept their bytes. The others were an ended channel's live MPD in both regions, which had turned static with age.
