# Subtitles that never hold the pictures

## The problem

A row is listed once it is decided on every track. A gap is decided a segment and a half after its slot ends, and starts a DASH Period.
Subtitles come from another machine than the pictures, and are often late or off. As an ordinary track they would put a channel 3 s
behind, with a Period for every slot, for as long as they were away.

## Options

| Option | Why not |
|---|---|
| List a row without waiting for its text | One URL has one body, so a listed text segment must be decided. Text would need its own edge, lease and freshness, and one MPD lists both. |
| A site with no subtitles offers an empty segment | Two empty copies would win ballot 0 against the one site that has the words. |
| Decide text as any track, but say "no copy" sooner | Chosen. A stage binds no vote, so no rule of safety changes. |

Only the last was built. It has three rules:

1. A site gives up 100 ms after the slot's other tracks are decided. With no grace, an encoder that sends its tracks one after another would lose every subtitle.
2. If the last slot's subtitles did not come in time, it gives up a quarter of a slot before the end, so the gap's ballot is over before the pictures'.
   Without this, every slot would cost what the first does in the table. The price is the first slot after a silence.
3. It does not wait for the word of a site that is down.

How long pictures waited for text, in the simulator, on 12 clusters of 12 slots each (median, worst):

| Sites with subtitles | The first slot | Later slots |
|---|---|---|
| All | 0, 0 | 0, 5 ms |
| One | 55 ms, 345 ms | 0, 155 ms |
| None | 220 ms, 425 ms | 0, 45 ms |
| None, and a site dies | 235 ms, 450 ms | 0, 15 ms |

So the first slot is a miss: it does add lag, once. One run of real processes on one machine agrees. Slots were served 43 to 72 ms after
their end with subtitles on time. With subtitles 700 ms late, the first took 166 ms and the rest 24 to 38 ms.

## What failed

- The first rules lost subtitles that an encoder had kept: after a pause, when stores were behind or their disks full, and when the only site with
  them was away. The simulator's checks for avoidable gaps, unchanged, found 3 seeds in 300 and then 3 in 1,000. Now the rules yield whenever
  the store is to blame, and an absent site has as long for old subtitles as for their pictures. The same 1,000 seeds pass.
- Of 2,000 fresh seeds, three still fail those checks (2000000001272, 2000000001524 and 2000000001866). In each, the pictures were decided while the
  subtitles were only at an encoder, or at a site that had just gone. Saving them would have held the pictures, so this is the price of rule 1. The checks
  still hold text to promise 4, which it does not have, and want a rule of their own.
- Comparing a cluster's lag with and without a text track said nothing: the extra draws changed the network. The table times both within one run.
- With `stpp.ttml.im1t` in `CODECS`, hls.js and Shaka showed no WebVTT from the same group. It is now named only if every text track is IMSC.
- Words such as `<12>`, rightly escaped, were lost in Shaka, and from IMSC in hls.js. They unescape the words and then hand them to the browser as a cue. That is not ours to mend.

## Smaller choices

- A text track's init segment is made from the cluster file, and its outcomes have a mark. So manifests differ only in [a flag](bugs/late-subtitles-not-flagged.md) when no subtitles came, and an archive reads rightly
  without the file. The cost is that a `codec` must be given, and that WebVTT's `STYLE` and `REGION` blocks are dropped.
- A WebVTT file keeps times since the epoch, with six digits of hours, and maps its own start to 33 bits. Both HLS players place it to the frame.
- The grid has 30 steps a slot, at 90 kHz. Slots then start exactly on time at any length in milliseconds, and the stand-in needs no new path.
