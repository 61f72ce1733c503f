# Moving a repair's bytes before the slot ends

## The problem

At real size with Ashford dead, lag's p99.9 was 710 ms against a target of 500. About 0.8% of slots then have one copy,
since a drop-out at either remaining site spoils the other. Those slots were the whole tail. Each waited for the peer's
offer, then a round trip for the request, then 4 MB. A drop-out over the slot's end first waited for the frames to come back.

## Options

| Option | For | Against |
|---|---|---|
| Always stream from the faster site while one is down | No guessing | 100% of the bytes, against a limit of 2% |
| Always send only the last 90 ms, by which Coralline trails Brennan Point | Would also cut the median | 4.5% of the bytes by arithmetic, and no help with a drop-out |
| After the offer, fetch only the chunks that the short copy lacks | Fewest bytes | Only the stand-in makes the same bytes *after* a hole. A real encoder's later frames depend on the lost ones. |
| The encoder tells its store of a hole | Early and certain | Real encoders cannot |
| The store notices that its upload has stalled, and reads the peer's as it grows | Needs nothing of encoders. Reuses the bytes *before* the hole, which a matching real encoder has too. | A second way to read a copy, and guesses that can be wrong |

Only the last was built. [separate-machines.md](separate-machines.md) had dismissed it as no help when the drop-out ends
the slot. That was wrong: with the start reused, that is the cheapest case, since only the last chunk or two move.

## How it stays safe

A prefetch is a cache in the host. The core learns of its bytes only as the answer to a `Fetch` of a digest that a peer
has offered, so no rule of the agreement, and no message, changed. The core gained one rule of timing: if offered bytes are
here already, it does not wait for its own copy.

We first meant to hand the core a prefetched copy as if the site's encoder had made it. It would have saved a message. But the
site would then offer a copy that the peer might yet refuse, for a wrong init segment or a distrusted encoder, and with
differing encoders the first to finish would have won, not the preferred.

## When to guess

| Sign | Rule | Bound on a wrong guess |
|---|---|---|
| A stall | The next bytes are half of `repair_after` later than the longest wait in the last eight complete slots, and only one peer can vote | Called off when the upload catches up. 48 tracks at once. |
| A habit | The last slot was fetched though this site had its own copy, or the last three were fetched at the live pace | One slot |

The wait is learnt because encoders differ: the stand-in sends a large track every 200 ms and its audio once a slot. The
habit came almost free, and matters more to real users than the stall does, since real encoders never match.

## Results

Separate machines: one store a site, 50 channels at real size, Ashford dead, and about 66 repaired slots in each run. Both
builds ran on one cluster with the same three seeds, and no slot was bad. Lag is that of a slot's last listing.

| Lag of repaired slots, ms | Median | p90 | Worst | Media between sites |
|---|---|---|---|---|
| `68e8816`, whole fetch | 411, 409, 425 | 628, 505, 584 | 749, 670, 906 | 3.6, 3.6, 3.5% |
| `debdcc9`, prefetch | 354, 339, 331 | 457, 381, 391 | 531, 514, 542 | 3.1, 2.5, 2.9% |

Drop-outs came six times as often as in the reference load, hence the bytes. Slots with none had medians of 235 to 273 in both.

One machine, 8 channels at real size, one run each, with links between sites throttled so that bytes take time:

| | Whole fetch | Prefetch |
|---|---|---|
| A site dead, drop-outs, 150 Mbit/s: worst lag | 944 ms | 481 |
| Encoders differ, 300 Mbit/s: median lag over the run | 1,057 ms | 326 |
| The same, once the habit has formed: all sites up; one dead | about 1,000; 950 | 170; 320 |

`go run ./experiments/repair` has the loser as the rule `whole`.

## What we had wrong

- **The core's first rule asked whether the slot was heading for the prefetched digest.** At the preferred site it never
  was, for 250 ms: that site waits for its own offer before it settles on another's. A unit test with the sites the other way round showed it.
- **Any three fetches in a row made a habit.** A site that catches up fetches a whole window in a row, and would have
  wasted a slot of every track just when its link is the limit. We saw that by reading, and did not measure it.
- **Three slots to form a habit** left differing encoders at 1.1 to 1.6 s for 6 s after a site died. A differing copy is proof enough.
- **A habit for segments of any size** held a connection open for each of 2,400 small tracks, and the drill's relays came near their limit
  on files. Segments under 64 KiB are now left out.
- **That an encoder's pace in one slot predicts the next.** We had measured only at real size. The comparison with the baseline, at a twentieth of
  it, then showed 3.6 to 3.7% of media between sites against 0.5%. Parts are cut by size, so a small track's pace changes by a whole chunk from slot to
  slot, and 27 tracks in 600 "stalled" in every slot. The wait is now the longest of eight slots, and a track sent in fewer than four parts is due
  only at the slot's end. Three runs then gave 0.6 to 0.8%. The runs at real size came before this change.

Left as it is: the first slot after a site dies is fetched whole, and so is one whose drop-out begins and ends within about 125 ms of the slot's end.
