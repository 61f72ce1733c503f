# A simulated run now and then passes three segments, for a reason that is not known (open)

**Found by** the simulator, in about one of 20,000 fresh seeds. Each run ends at its first late slot, so how late it would have been is not known.

**Traced.** Of the first four seeds, one was [a question that was not relayed](question-not-relayed-to-deaf-store.md). Three had stores with little to spare, [after a pause](busy-stores-come-back-late.md) or [with a site down](busy-stores-late-after-site-loss.md).

**Left.** No fix has been tried for these.

| Seed | What is known |
|---|---|
| 3200001502 | After a crash loop, a store whose encoder makes no statements and has no input did not say "no copy". It now passes, which may only be other dice. |
| 2003400206279 | After an outage of all stores, one site is paused, and a gap in the subtitles comes 5 s after the return. |
| 3400046316 | A channel is added during an outage of days, while a site's store changes. Its old slots are still open 80 s after the last fault, waiting for a site that has no voter for them. |
| 3400026994, 3500051142 | Both play stores that come back with little to spare. Offers leave half a second to 2.7 s after their copies are complete, and the slot is still being fetched when it is due. |
| 3400031102 | Reads at one site fail for 16 s, with 154 channels, and then a second site loses its votes. Fetches from the first still fail 7 s after its reads work again. Probably its suspect copies are tried again too slowly. |
| 3400052992 | A gap waits for a site in a crash loop, and the slot after it is decided first. A viewer's request waits for that gap for over the second that this scene allows. |
| 3500009276 | Two sites have short copies, and give up on a third, which is starved, only 4.6 s later. That gap is the first edge of a short window. |
| 3500035935 | The only copy is corrupt. Its peers first fetch it 2.1 s after its offer, and then fail in turn, so the gap is voted 5 s after all stores' starvation ends. |
| 1003400102868 | The only copy is at a store that is starved twice more, and is fetched 2 s after its offer. |
| 1003400108955 | Not traced. It now passes, which may only be other dice. |
| 7200004966 | A new store has the only copies, and their init segment. Not traced. |

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` is marked for those seeds.
