# Two sites and a tiebreaker

**Problem.** Many broadcasters encode in two data centres, and the cluster file refused them. A model-run trial named it as a blocker. Encoding is also the largest bill.

**Options.**

- A voter that never takes media. With one encoding site out, every segment would be at one site only, against promise 2. Not built.
- Distrust the third site for ever. That already makes it say "no copy", but it also discards the copies that it holds, so a change from three sites to two could lose a slot.
- Have its peers assume its "no copy". That saves the wait for it when it is down. But just after a change, it may have the only copy of an old slot. So only its own word counts towards a gap. Peers go by the plan only to stop waiting for its evidence.
- **Chosen:** `tiebreaker: true`. It comes last in every order, says "no copy" at once, and is otherwise an ordinary voter. Paxos and the stored votes are unchanged, so the key takes effect with no notice.

## What was not enough

Coming last is enough only while both inputs are alike. Among three sites, routes go round one whose input is late, and here the only way round is the tiebreaker.

| Case, in the simulator | Fix |
|---|---|
| The estimate of slow routes needed input at all three sites, so it never ran. | It compares the two directions between the encoding sites, and nothing else. |
| A site whose input is late leased its vote until its own end of the slot. | Leases go by the earlier input (`Trails`). |
| With one input 1 s late, the tiebreaker still asked for 778 fetches and streams in 20 s, and the worst lag was 1.09 s. The late site ordered each stream 0.7 s into the slot. That burst queued on the link, and the sites ejected each other. | Streams go by the earlier input too. It then asked for none, and the worst lag was 0.21 s. |

Two more were found by reading. Encoders that make the same bytes wait for a match, which is to wait for the later of two, and the tiebreaker has no copy of its own from which to learn that they differ. So with a tiebreaker, copies always count as differing. And a site with no input followed its peers' time only to within half a segment, which is too rough for one that never has any.

## Lag

`go test ./test/sim -run Tiebreaker -v`: 12 channels, inputs 40, 90 and 180 ms late, links of 2.5 times the bitrate. Mean lag in steady state, in ms:

| | Three encoding sites | The slowest is the tiebreaker | The middle one is |
|---|---|---|---|
| Differing encoders | 160 | 121 | 178 |
| Outside encoders | 156 | 122 | 178 |
| With evidence, as feeds have | 190 | 154 | **322** |

In every one of those, the tiebreaker asked for no media. With evidence, a slot waits for the later of the two inputs, so the last figure is over the 100 ms that was the aim. Not waiting would publish damage that the other site could have avoided, so it stays, and the manual says so.

The worst lag when an encoding site dies, over three moments around a slot's end:

| | Worst |
|---|---|
| Three encoding sites | 797 ms |
| A tiebreaker, on the same links | **1,414 to 1,508 ms,** by which site it is |
| The slowest site is the tiebreaker, on links twice as wide | 757 ms |
| The same, three times as wide | 591 ms |

I had expected no difference. But two encoding sites that are left share the dying slot between both directions of their link, and a third of it is there already. With a tiebreaker all of it must cross one link after the death. Only sending it ahead, as `standby` does, would avoid that, and that is all of the media. So the manual asks for a link twice as wide.

2,000 seeds of random faults, with evidence, parts, subtitles and changes between two encoding sites and three, broke no promise.

## A second reading

A model followed the manual on five hosts, which were network namespaces, with an RSA intermediate of its own and an encrypted feed from ffmpeg. It killed each site in turn, with a blackout during each loss. Neither region listed a gap in 63 segments. `lockstep check` counted the 16 with the slate as gaps.

**Feeds with unrelated timestamps stayed off air,** since an anchor needed two sites' word and only two can speak. Now the site that is first in the order may propose its own when both ask, after the wait of a site that is fed alone. Only a proposal changes, so an anchor that is on air stays. On those hosts, losing the site on air then cost 4 segments.

**The lag test did not compare like with like.** It shows what the manual advises, and is now named for that. The comparison on equal links is [an open bug](bugs/dying-slot-is-late-beside-a-tiebreaker.md). Making the slowest site the tiebreaker did not flatter it.
