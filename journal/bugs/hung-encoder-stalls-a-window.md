# With one encoder hung and another site down, a short restart of the third encoder stalls live for a window (open)

**Found by** a model-run record of clients' requests, in 5 of 5 runs. The third encoder was away for 7 s, and lag reached 18.5 s. `start=` playlists waited until the hung encoder returned. Nothing was lost.

**Cause.** A hung encoder is passed over only for a slot that is under three segments late, since all encoders may be starved otherwise. Slots that fell due while no encoder was punctual are later than that, and hold the window until they leave it.

**Tried, and undone.** Such a slot of the live window was given up too, once a site that lacked it had had a punctual encoder for 2 s and this one was still silent.
In one run on real processes, live was back 2.1 s after the third encoder, against 12.9 s on `794e05a`, with five gaps against four.

But a hung encoder looks like one that is cut off, and that one keeps everything. A model-run test cut off all three and restarted one as its link healed. The others followed 4 s later. One run each:

| Fault | Gaps with the change | On `794e05a` |
|---|---|---|
| A cut of 30 s | 12 or 13 | 3 or 4 |
| A cut of 100 s, with `window: 60` | 50 | 3 |
| Encoders stopped for 14 s | 6 | 3 |

Lost media is worse than lateness, so the change was taken out. It also widened [another hole](returning-store-passes-for-punctual.md).

**Tried again, and undone.** The store waited 4 s, and passed over only a lone silent encoder, whose media was then kept as [late copies](../late-copies.md). Commit `dcd68be3` has the code.
That broke the promise that such slots are gaps only after the encoder's `keep`, or after `wait_for_site`. In the simulator, one site was down, the second's encoder was cut off,
and the third's was away for 14 s. Four slots of five tracks were at stake. A paused encoder gave the same gaps.

| The silent encoder returns after the third by | With the change | On `01d3ce3` | Now |
|---|---|---|---|
| 3 s | No gap; live after 3.3 s | No gap; 3.2 s | No gap; 3.3 s |
| 4.6 s | 20 gaps; 4.3 s | No gap; 4.8 s | No gap; 4.9 s |
| 30 s | 20 gaps; 4.3 s | No gap; 13.1 s | No gap; 13.1 s |

**After a short absence it cannot be avoided.** Take two runs: in one the silent encoder returns after 30 s with every slot, and in the other it never does.
Until then every node sees the same. Knowing that its host still answers would not help, since a paused encoder finds its frames in its socket.
In the first run those slots must be filled in. In the second, promise 5 wants the slots after them listed while they are still in the window, which needs them to be gaps, and a gap is final.
A [short window](../short-window.md) cannot pass them: after a pause that is shorter than the window, it would drop entries that viewers have seen.

**Why it is still open.** A second model checked that argument. It holds while the third encoder is away for less than a window. Named runs do not tell the two runs apart, and a late copy reaches no playlist.
But the stall is the same after an absence of 24, 40 or 90 s: 13 s in the simulator. No viewer has then seen any slot of the window, so a short window could pass the open slots and give none up.
`status` calls the channel late, and `--channel` names the site whose encoder may yet bring the slot.

**Tried as a prototype, and not merged.** If no slot of the window could be an edge, stores marked the first new slots as skipped, and the next as resuming, while the older ones were still open. Those were marked as skipped when they came.
In the simulator, the silent encoder returned 30 s after the third. No slot was lost.

| The third encoder is away for | Live is back after, now | Prototype |
|---|---|---|
| 14 s | 13.1 s | 13.1 s |
| 24, 40 or 90 s | 13.0 to 13.1 s | 2.3 s |

- Three of 5,500 seeds became late: 5578, 6133 and 8142. They pass without it, and were not traced. The prototype does not ask whether the open slots wait for a silent encoder.
- A short window is safe because all the slots before it are already skipped. Here one could be decided with no mark while the start is being voted on, and a region might list what the short window then drops.
  About 600 runs that varied the backlog's moment did not show that, but only timing prevents it. A store that votes for such a start would have to refuse unmarked votes below it, so it also needs the version gate.

**Narrowed** by [one key for silence](../silent-encoders.md), which replaces all that is said above of connections and addresses. By default a hung encoder holds nothing up. With `wait_for_encoder` the stall stays: a window, after the 3.5 s that a returning encoder has to send what it kept. The test was given those 3.5 s, and now shows them under a mark.

**Tests.** `TestAHungEncoderHoldsUpNoLiveSlotOnceAPunctualOneIsBack` and `TestAHungEncoderHoldsLiveUpForNoLongerThanAWindow`.
