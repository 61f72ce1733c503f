# With one encoder hung and another site down, a short restart of the third encoder stalls live for a window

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

**Fix.** The same, with two limits. The store waits 4 s, which is all that promise 5 leaves. And it does so only for the one silent encoder among the sites in reach: in all three runs above, two were silent.
What the encoder sends afterwards is now kept as [late copies](../late-copies.md), so no media is lost.

**Cost.** With a site down, an encoder that is cut off for over 4 s longer than the other has gaps in the live window, where live used to wait for it.

**Test.** `TestAHungEncoderHoldsUpNoLiveSlotOnceAPunctualOneIsBack` fails without the fix. `TestASilentEncoderKeepsLateSlotsWhileItMayFollowOrTheyHoldUpNoWindow` and `TestTwoSilentEncodersKeepTheirLateSlots` hold its limits.
