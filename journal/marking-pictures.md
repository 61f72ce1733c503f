# Telling a restamped feed from a delayed one

## Problem

One site's feed is suddenly 5 s ahead of the others'. If its path has become quicker, the channel's anchor is still right for it. If a gateway has moved its timestamps,
that anchor [puts its pictures 5 s out of place](bugs/restamped-site-takes-the-air.md). Timestamps and times of arrival are the same in both cases.

## Options

Only the last was built. The others were reasoned through.

| Option | Verdict |
|---|---|
| Refuse every lone jump | An encoder that restarts has seen no jump, and would be placed. A site whose SRT latency was changed would stay off air. |
| Remember each site's usual delay, and refuse one that is far from it | A new store knows none, and nothing would let a real change back in. |
| Leave it to the ranking of copies | A site that is ahead has its copies decided before the others have made theirs. |
| **Compare the timestamps of the same pictures** | Chosen. It records the fact that was missing, and needs no memory of what happened. |

## The design

An encoder hashes each picture's coded bytes, and marks one in eight by that hash, so all sites mark the same ones. Its newest 16 marks go in each report, and from its store to the other two.

- A site is given no anchor if its last six marks have other timestamps at a site that is placed, that site's have the same fault here, and no placed site agrees with it.
- A site that is placed loses its anchor if both others differ from it. That finds a lone step of under a second too, which is no jump.
- A picture that is found at several times, as in a still or a loop, bears no site out. One that two sites have once had at the same time counts against neither. Only marks within the span of the peer's are compared.

## Where marks say nothing

Sites that are fed different encodings share no bytes, and an older encoder sends no marks. Timing then decides, after 8 s with nothing to compare. With 2.5 s, the simulator placed a restamped feed in 2 stories of 30. A site that has jumped ahead of the others is refused.
One that is behind is placed, since its copies come too late to beat theirs. One that is ahead with no jump seen is placed once the others have had its pictures too.
**That trust has since given way to [declared delays](one-input-at-a-time.md#own-encodings).** It was given [once for each address](bugs/recoded-site-out-of-place.md). The site [offers nothing](bugs/own-encoding-airs-before-it-is-compared.md) until its pictures bear it out. It is [withdrawn](bugs/own-encoding-stamped-wrong-from-the-start.md) if the site's decoded pictures are unlike the others'.
