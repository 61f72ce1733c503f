# How fast the backlog crosses

## The problem

The audit found `start=` playlists back after up to 15.6 s, and a lost disk refilled after 17 to 19 s. Three things held the bytes back.

| Limit | How we knew |
|---|---|
| A fixed ceiling on background bytes under way, 20 to 40 ms of the bitrate. A flow then moves that much in a round trip, whatever the link. | Arithmetic, and a log of each fetch |
| Repairs stood in one queue, and a channel's segments come from one site. So one link worked while the other was idle. | The same log |
| The "trickle" of two fetches has its own connection, so it took a third of a link that is shared by connection, while the live window waited. | The same log |

Bytes did not cross twice: media between sites was 103 to 109% of the published.

The drill's own relay misled us first. It slept until each read had left, and with three connections and late timers it carried half of its stated capacity. It now reads 10 ms ahead.

## What we built

The ceiling is now a least. Above it a flow grows by a quarter in each round while the peer's envelopes meet no queue, and shrinks while they queue for over 20 ms
(`store/headroom.go`). The delay is taken one way, since a round trip includes a wait for the peer's next heartbeat. The two clocks are unrelated and may stand still, so
the round trip's excess caps the estimate, which needs no timer to forget by. Repairs whose link is full are set aside while others go on. While the live window waits, the backlog gets a thirty-second of the bytes.

## Measured

In the simulator, with 12 channels whose encoders differ, and links of 2.5 times the bitrate that have one queue: `go test ./test/sim -run 'LiveComesBack|CopiesAreMade' -v`.
Each cell is three runs. Times are in seconds from a store's return, or from when a site is presumed down. Copies are of 50 s of history. Lag is the worst meanwhile, in ms.

| Build | `start=` after 30 s | Lost disk | Its lag | Lost site | Its lag |
|---|---|---|---|---|---|
| Floor | 17 | 11 | 220 to 335 with no repairs | 9 | 265 to 400 |
| Before | 25.4 to 26.9 | 37 to 42 | 271 to 371 | 19.7 to 20.0 | 309 to 456 |
| The short window, and a round trip's bytes more for the backlog | 22.6 to 24.0 | 37 to 40 | 251 to 351 | 19.7 to 20.0 | 309 to 456 |
| A growing ceiling and both links, with no hush | 20.7 to 21.1 | 12.5 to 13.7 | 351 to 433 | 9.8 to 11.1 | **802 to 948** |
| **The same, with only the least from 400 ms before a slot's end to 200 after** | 22.4 to 23.1 | 15.4 to 16.3 | 251 to 371 | 12.8 to 13.3 | 325 to 435 |
| And growing by a quarter | 23.8 to 23.9 | 17.1 to 18.3 | 268 to 351 | 14.1 to 14.5 | 309 to 476 |

The floors are the bytes over what live leaves of the links. A backlog is at one site, so with one site back only one direction can carry it, and half of live goes the same way.
**No design brings `start=` back in 5 s on these links.** A refill includes the third of its segments that are safe without it, which come last.

We had guessed that control by delay made the hush needless, and deleted it. But a slot's offer, bytes and votes cross in turn, and each met the queue that a growing flow leaves.

Parts of half a second are always about to end, so such a cluster stays at the least: `start=` took 24.0 to 25.3 s (26.2 to 26.7 before), a lost disk 26 to 28 s (55 to 59), and a lost site 20 to 22 s, as before.
Hushing only for a quarter of a slot gave 19.5 to 21.4, 13 to 17 and 11 to 15 s, but added up to 180 ms to the worst lag, so we kept the hush.

The thirty-second gains nothing on a link with one queue. In drills, whose links are shared by connection, the backlog's bytes during a catch-up fell from 2 to 4 MB a second to under 1.

In one pair of drills, with 10 channels at a quarter of real size, a lost disk's lone segments were back after 10.3 s before and 7.9 s after, and all after 18.6 and 11.5 s. The worst lag was 691 and 517 ms.
Through a site's loss it was 713 and 710 ms. That build had no hush. Nothing here was measured on separate machines.

## How fast the headroom grows

The figures above were taken with a flow that grew by half in each clear round. On 48 seeds of the reference links with a lost site, that cost live more than 150 ms in 4, and up to 221 ms.
Shrinking twice as fast left 2, up to 180 ms. Growing by a quarter left none, up to 136 ms, so it now does. The price is time: the two slowest seeds, which missed 15 s either way,
made up their copies in 22 s and not 19.

## How fast it shrinks, and the backlog's least

That build passed the simulator's limits (15 s, 150 ms, and 25 s for `start=`) by under a second, and missed them on many seeds. We tried one change at a time on 8 seeds.

| Change | Result |
|---|---|
| **Shrink by a quarter in a round, not by half** | A lost disk in 11.0 to 12.8 s, a lost site in 11.4 to 11.9 s; live lost up to 121 ms |
| **The backlog's least is one and a half round trips of the bitrate, not one** | `start=` in 22.0 to 23.0 s, and 20.4 to 21.9 s with parts |
| Hush from 300 ms before a slot's end | Under a second gained; live lost up to 162 ms |
| Keep a quarter of the headroom in a hush | Under a second gained; live lost up to 221 ms |
| A restarted store does not wait out its leases (unsafe, to see the most that it could gain) | Nothing: the window's bytes take longer than the leases |

Our reading is that a flow which halves needs three clear rounds to get back, and the 1.4 s between hushes hold few rounds. With both changes, on 32 seeds (median, and worst):

| | Before | After |
|---|---|---|
| `start=`, in s | 23.8, 25.3 | 21.4, 22.4 |
| With parts | 24.5, 25.3 | 21.0, 21.9 |
| Worst lag while the backlog crosses, from 6 s after live is back, in ms | 404, 494 | 439, 528 |
| Lost disk, in s from 3 s after its return | 14.4, 25.2 | 11.7, 24.9 |
| Lost site, in s | 13.3, 23.4 | 11.5, 22.4 |
| What a lost site's repairs cost live, in ms | 58, 220 | 60, 180 |

Three seeds of a lost disk still miss 15 s, where eight did. Of a lost site, one misses 15 s and one 150 ms, as before. All these figures are simulated.
