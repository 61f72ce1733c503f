# Mixing sites' copies and inputs without inference

## Cues

When the backup filled a slot, its cues stood in for any that the primary might have lost. Four conditions tried to tell a lost twin from a break of the backup's own, by whether the inputs had agreed in the past hour.
An encoder also gave up a filled slot's sound to keep such a break off air. Wrong breaks aired all the same: one in a marked test, and one in seed 134 of the naive model, four slots after a fill.

| Option | Verdict |
|---|---|
| Stop filling single slots | Not built. Every brief loss ahead of all sites would be a gap. |
| Store when the loss was, and let only cues from then stand in | Not built. Within the loss, a twin and an own break still look alike. |
| **Only the active input's cues count** | Chosen. A missed break shows the feed's own pictures, whereas a wrong one covers the programme. |

A slot's breaks no longer depend on the media that it is decided with, so a store proposes one list and not three. The fill at the start of a failover still counts as on air, since the switch records it.

## Own encodings

Sites that share no bytes cannot compare timestamps, so a site 2 s from the others is either slow or stamped wrongly. It was placed on trust, and its decoded pictures were compared in a trial.
Each fix of that needed another: the trial confirmed copies and dropped them, never ended on a still picture, and needed a rule to keep its site from setting the time.

| Option | Verdict |
|---|---|
| Keep a trial's copies aside as late copies | Not built. Live still has gaps, and still pictures still prove nothing. |
| Refuse all such sites | Not built. A second encoder at a site is often over a second slower. |
| **Refuse them unless the plan declares the delay** | Chosen. The operator can know what no node can. |

A refused site gets no anchor, so its encoder makes nothing and no store needs a rule about its copies. The declared delay stands in for a measured one until there is one, so the ordinary rules place such a site as fast as any other.
Delays count between sites, from whichever peer is placed. A first version applied the delay only to the proposed offset, and a slow site that was fed first then set the channel's time 3 s late.

The new test also found that two sites which were 2.5 s apart could choose the first anchor a moment before the third asked, and choose the odd one's. They now wait while the third is arriving.

**Cost.** A delay that is declared for a site with wrong timestamps is believed. Its copies then lose as another programme, but fill slots that the others lack. A same-bytes site whose delay changes on a still picture waits until the picture moves.

## Inputs that fall behind

An encoder already knew how late each picture was against the feed's usual timing, which follows at most 2.5% of drift. It now reports that from 1.5 s on, and the voters treat such a site as they do a silent one.
MPEG-TS may buffer a picture for a second, so the bound is above that. It is below the 2 s at which a feed gets a new anchor, or one at 90% of real time would slip for ever and never fail.
Reporting it as a fault, like lost packets, was not enough: that switch has two segments' notice, which a feed at a fifth of real time takes 20 s to reach.

## A slot's tracks

The first guess at [a lost track](bugs/held-slot-of-two-inputs-loses-a-track.md) was an offer made too early. A trace showed that the rules were right and were skipped: the evidence had been forgotten, and a slot with none passed for one that cannot mix.

Early offers did harm elsewhere. In one of 1,000 seeds, overloaded stores spent all three offers of a track on the backup's copy, the lead went to the primary, and the ballot that undid that came too late.
So a site now seconds a peer's copy of the inactive input only once the lead is decided. It still offers its own at once, or no site could gather every track before it votes on the lead.
A first version also held back while a peer only lent the copy. In one of 4,000 seeds nobody then offered, and the lead, which waits for other tracks' cues until one is offered, waited for ever.

In one of 1,500 seeds a damaged copy beat a whole one, whose site had just got its input back and had not said so in its status. It had stated another track of the same slot, and that now counts as its word that it is making the slot.

## Sweeps

The naive model failed 12 of the seeds 10,000 to 11,999. All 12 fail on `c35a30af` too, and none is of a filled slot.

| Seeds | Cause | Outcome |
|---|---|---|
| 10035 | [A second cancel was taken for a repeat](bugs/second-cancel-in-a-stall-is-lost.md) | Fixed |
| 11960 | The model allowed a break a second before a switch, but not a second before the fill that begins a failover | The model was corrected |
| 10547, 10887, 11086, 11100 | [A break fell due just after a stall](bugs/break-just-after-a-stall-is-early.md) | Fixed |
| 10131, 11664 | The story had over 64 cues, and the oldest was dropped. Both pass with room for 256. | Fixed, as told below |
| 10812, 11026, 11859, 11989 | Each input had a break of the same length within a second of the other's, at a switch. That was read from their cues, and looks the same as one break that both announce. | Fixed, as told below |

Of 4,000 simulator seeds with evidence, from 250200000001, three failed. One was the wait for ever that is told above.
In 250200002262, a slot that all three sites had made differently was late while one store was sick, amid rival ballots. That was not traced. In 250200000299, the voters had ended a track by a change that the control log then lost, and `checkWhole`, which goes by the plan, took its absence for a gap.
Both pass with these changes to the stores taken out, but any change alters a seed's run. With the last fix, 500 further seeds passed.

## Size

Trials, stand-in cues and the taking back of a slot for a break are gone, and so is one wait, the 8 s for which marks were compared before a site was trusted. The one new duration is the 1.5 s by which an input may fall behind.

## A second reading

A model that wrote none of the above traced the seeds, and ran the changes on real processes. Neither of the two stated limits held.

| Found | Fix | Test |
|---|---|---|
| The two stories had only about 50 cues to come. Each that a new anchor moved counted twice, so the next break to air was dropped. | The older statement makes room first. | `TestAsManyCuesAsAreAllowedOutlastAStall` |
| In three seeds, a cue of the input that was about to come on air displaced the active input's, whose picture did air. In the fourth, both pictures aired, and the breaks did not overlap. | The cue that is on air wins, and a break that has run out stands for no other. | `TestABreakOfTheInputOnAirIsNotDisplacedByTheOthers` |
| Inputs that fell behind together switched, since one reached 1.5 s first. At 90% of real time they switched four times in a minute. | An input within half a second of one that is behind counts as behind too. | `TestInputsThatFallBehindTogetherDoNotSwitch` |

On real processes, a primary that stalled for 1.6 s left the air once and returned once, with no gap. After the fix, no switch came of both inputs stalling, nor of pausing every encoder for 1.7 s, for 3 s, or for 90% of 10 s.
A site whose wrong timestamps were declared as a delay lost every slot that the others had, and `status` called its input another programme. It did fill their drop-out. Sites that were 3 s and 8 s slow, and declared so, were `ok`.

The model's allowance before a failover's fill is the product's own rule, since that fill counts as on air. The anchor simulator excuses a repeated slot only if the source repeated its timestamps, and the encoder started after their first use.

In seed 250200000299 the judge was wrong. `checkWhole` now goes by the tracks that the voters decided, which `checkLadder` judges.
Seed 250200002262 plays the scene "stores come back, and one is sick", and each step of its vote takes up to two seconds. Of 350 seeds with that scene, 3 were late on `c35a30af` and 4 are now, so it is among the [rare late seeds](bugs/rare-seeds-late.md).

A rolling upgrade from `c35a30af`, with a site on trial over a still picture, had no gap. That site then made nothing until its delay was declared, and afterwards it filled a drop-out.
All 12 seeds above now pass, and so did 450 fresh ones. The sweep of 2,000 was not repeated.

A later sweep of 2,000 failed seeds 7710582 and 7710775, each with a break that aired and was not listed. The test was at fault: the break was in the story's last slot, and the story ended before that slot was decided.
Stories now play on until it is, and both breaks are listed at their pictures (`TestABreakInAStorysLastSlotIsListed`). The model's judgement and the product are unchanged.
