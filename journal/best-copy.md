# The best copy, and not only a whole one

## Problem

[One site's black feed aired](bugs/one-sites-black-airs.md) beside two good ones. Two more bugs were damage that no site can see alone: [a burst inside a picture](bugs/feed-burst-inside-a-picture.md), and
[every second picture lost](bugs/feed-evenly-thinned.md). Each earlier fix had added a reader for one codec. The missing fact was what the other sites had got.

## Choices

These were reasoned. Only the chosen ones were built.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How does evidence reach the store? | A box before the slot's last chunk, with the text of a CMSD header | A header leaves before the slot is measured. A trailer or a progress report comes after the copy is complete, and perhaps offered. |
| How does it reach the peers? | A message of its own, before the copy is on disk | Flaws travel with offers. But the receiver and the third site offer nothing until they have chosen, and the third's copy is never written. |
| What does a loser do? | It keeps its offer, and can still receive | Ranking it last, as for a flaw, takes it off both ends of the route. Two black sites would then cost a ballot in every slot. |
| What is fingerprinted? | All that the slot is decoded from, back to the keyframe; sound frame by frame | The slot's own pictures are the same bytes after a damaged keyframe. Units of sound are regrouped by a remultiplexer. |
| What finds black and frozen pictures? | Grey thumbnails on one more output of the same ffmpeg, counted as frames are | `blackdetect` and `freezedetect` report spells after a least duration, and never say that a frame was fine. A slot could not tell when it had been judged. |
| When does a freeze count? | From its first repeat, unless the programme has been repeating | A least duration lets the start of a freeze air when two sites agree on it. With none at all, any other programme beats film at 60 Hz. |

The scores' keys, `vqat` and `vqas`, are those of the proposal in the CTA's public tracker (cta-wave/common-media-client-data, 131). The text of SVTA2128 was not read.

## Waiting

The plan was to wait `repair_after` in all. That airs two black sites whenever the good one is 250 ms behind, which a longer path is enough for. Waiting longer for every blank slot would make
a black programme as late as its slowest site. So the wait goes by what the missing site said last: a segment if that was better than what is in hand, and `repair_after` if it was as blank.

## Black against another programme

Two sites agree on black, and the third has pictures. Either two paths have failed, or the programme has faded and the third has the wrong one. One slot cannot tell which.
Having been outvoted before does not tell either, since a site may get the same programme in other bytes. So evidence carries an outline, and a site whose pictures or sound have been unlike
the majority's ranks below black. A site adds its own history to its evidence, so all three stores rank by the same facts.

## What failed

The simulator found all but the last two, which took real ffmpeg.

- Between two payloads, the site with a run of losses lost. A site that had just come back from black then lost to a damaged one. Now only having been outvoted while larger counts.
- The wait for the winner's bytes ran during the wait for evidence, and both ended together. It now starts when the comparison ends.
- An overdue slot gave up a better copy that was already offered, though the worse one had as far to go.
- A site that had said "no copy" was let off comparing, so that it could take that back at once. It then seconded a peer's damaged copy.
- A route waited for a sender with no copy, since the winner had lost earlier and ejected itself, until the loser's patience ran out. Now only a site with evidence sends a contested slot.
- With parts, a loser's ejection reached its peers a part late, so the pictures went there and back. Each store now passes over the last slot's losers by itself.
- A loser lent its copy while it waited for cues, and a site with none fetched that and offered it as its own. A fetched copy now needs a winner behind it.
- A freeze was no point changing by over 5 of 255. A grainy 720p picture, frozen and then coded as MPEG-2, broke that in about a third of its frames, and so passed for a programme that repeats by nature.
  The bounds are now 12 at any point and 2 on average, and only repeats of up to 150 ms are natural.
- Silence was measured up to the slot's end, but a slot's last frame of sound runs past that. A part aired with 8 ms of silence. Measuring one frame further did not help, nor did two:
  the fingerprint still ended with the slot, and equal fingerprints rank alike. Both now reach as far as the AAC encoder looks ahead.

## Sweeps

In these seeds each site's input is bad half of the time. The last sweep had 20,000 fresh ones, and the judge of the best copy was in force in over 9,000. None published a worse copy, lost media or had an avoidable gap.
Leaving out those that `recover` held up, four were late and one began a needless DASH Period. In the sweep before it, three seeds of 13,000 published a damaged copy.
All were traced on `cd6677d9`. They have since changed course.

| Seeds | Cause |
|---|---|
| 1250000500448, 1250000710422 | [Nobody waited for a second payload](bugs/damage-airs-from-a-site-ahead.md). |
| 250000720977 | The simulator's fault: two encoders made the same bytes of unlike damage. It no longer gives damage to two such encoders at once. |
| 250001020648 | [A winner that had just started marked a pause](bugs/winner-marks-a-needless-pause.md). |
| 750001040025 | [A route waited for a receiver that abstained](bugs/route-waits-for-an-abstainer.md). With that fixed the run was still late, on busy stores, with no slot undecided. |
| 250001040226, 750001070154 | [Stores came back with little to spare](bugs/busy-stores-come-back-late.md), with over 600 calls waiting. |
| 1250001070249 | Two sites said "no copy" just after the third lost its votes, and had not given up on it 2.9 s later. The slot had no evidence, so it is one of [the rare late seeds](bugs/rare-seeds-late.md). |

The earlier sweep also had about ten seeds late after every disk had filled. Those that were replayed pass since the fix for loans, but their cause was not shown.

## Limits

A model that wrote none of this checked each stated limit. It holds only if two runs that no node can tell apart need different answers.

| Stated limit | Verdict |
|---|---|
| The same damage at every site, or at the only one | It holds. A head end may have written just those bytes. Nothing can report it; `status --slot` shows whose payloads agreed. |
| The same damage at two sites | It holds. In the other run those bytes are the feed, and the third site has another stream, which must move nobody. `status` reports the disagreement, but names the good site. |
| Two frozen sites against a nearly still programme | It was not stated, and holds. In the other run the programme is still, and damage stirs the same pictures at the third site. |
| A good site that is too far behind | It holds for some bound. In the other run that site hangs, and the slot is owed on time. The bound itself is a choice: promise 5 would allow somewhat over a segment. |
| Damage at a site that is `repair_after` ahead; one site blank and one damaged | No limits. [Fixed](bugs/damage-airs-from-a-site-ahead.md). |
| A still that begins at a slot's last frame | No limit, since the next frame tells. [Fixed](bugs/first-frame-of-a-still-airs.md). |
| Another programme that is as bright | No limit, since the encoders see more than they state. [Fixed](bugs/likeness-goes-by-brightness.md). |

These were stated later. A second model has checked them: both hold for some bound, since a silent or still programme is owed on time.

| Stated limit | Argument |
|---|---|
| Another programme for under three slots, or one that differs in a detail | In the other run that site had a burst of damage, or an encoding with another logo, and the two blank sites have failed. It holds for some bound, and the bounds are a choice. |
| A pause at two sites that is no longer than the programme's own when the slot ends | In the other run the programme pauses there, and damage stirs the third site. If the pause then ends, nothing ever tells the two apart. If it goes on, waiting would tell, but would hold every slot that ends in a pause, by up to a second for sound. |

## Cost

[Earlier figures](earlier-figures.md#evidence) has them. For processor time, two clusters ran side by side on the same four cores of a very busy machine, one built without the measuring. The columns are ticks of the three
encoders and their ffmpegs in 30 s, and the median lag of 15 slots. Each encoder also made one small synthetic channel.

| Run | Ticks with, without | Lag with, without |
|---|---|---|
| 1 | 2,613, 2,493 | 372 ms, 193. One slot took 1.6 s; the cause was not traced. |
| 2 | 2,483, 2,402 | 164, 155 |
| 3 | 2,660, 2,562 | 160, 160 |

In a real cluster that was upgraded from `01d3ce3` by hand, with a programme that was black half of the time, no sampled slot was a gap. While a new store had an old encoder, some slots took 400 ms in place of 145, which fits one wait of `repair_after`.
