# Waiting for a second copy, or moving bytes early

A slot needs the same bytes at two sites. Once one site has offered a copy, another can wait for its own encoder, which
costs nothing, or fetch, which costs a whole segment between sites. The target is under 2% of the published bytes.

## The rules that we built

| Rule | A site fetches |
|---|---|
| `product` | when its own copy is short, or is `repair_after` overdue *by its own view of the source* and not on its way in |
| `timer` | `repair_after` after it hears the first offer |
| `unleased` | as `timer`, and packagers take no leases |

We first meant to vary `repair_after` alone. That would have shown nothing: under `product`, a steadily slow site is never
overdue by its own clock, so no setting moves bytes early. Then `timer` moved every byte for a slow site and gained only 130 ms.
That site's leases, granted by its late clock, held its vote back even once it had the bytes. So the fair rival has no leases.

## Results

`go run ./experiments/repair` runs a 36 s drill of 60 channels for each row, with the reference load's delays and drop-outs, at a
bitrate scale of 0.02. Each cell is the range of three rounds with fresh seeds; no run had a bad slot. The machine's 32 cores
were shared, with load averages from 38 to 284, which adds up to about 300 ms to a lag. Trust the bytes, and differences in
lag larger than that.

`match` is the reference load and `down` is without Ashford. `slow` makes Ashford a second slower than the others. `slow+down`
leaves Brennan Point with a Coralline that is a second slower. `differ` gives every site its own bytes.

| Condition | Rule | Wait | Median lag, ms | Worst lag, ms | Media between sites, % |
|---|---|---|---|---|---|
| match | unleased | 0s | 160–278 | 465–654 | 155–183 |
| match | unleased | 250ms | 181–281 | 498–628 | 0.2–1.5 |
| match | timer | 250ms | 172–280 | 482–667 | 0.0–0.7 |
| match | product | 50ms | 185–249 | 556–748 | 3.8–6.4 |
| match | product | 250ms | 172–248 | 484–659 | 0.1 |
| match | product | 1s | 184–258 | 579–680 | 0.0 |
| down | unleased | 0s | 343–390 | 631–861 | 87–90 |
| down | unleased | 250ms | 299–390 | 736–875 | 1.1–2.7 |
| down | timer | 250ms | 308–397 | 670–736 | 1.0–3.2 |
| down | product | 50ms | 302–405 | 757–772 | 5.7–11.4 |
| down | product | 250ms | 293–389 | 628–736 | 1.0–2.4 |
| down | product | 1s | 301–403 | 639–810 | 1.0–1.4 |
| slow | unleased | 0s | 230–313 | 528–1326 | 121–142 |
| slow | unleased | 250ms | 284–350 | 706–1330 | 2.4–10.9 |
| slow | timer | 250ms | 291–318 | 797–1326 | 4.5–9.6 |
| slow | product | 50ms | 278–308 | 613–1326 | 1.1–6.9 |
| slow | product | 250ms | 284–340 | 836–1333 | 0.9–1.1 |
| slow | product | 1s | 282–314 | 1319–1409 | 0.2–0.5 |
| slow+down | unleased | 0s | 297–343 | 1421–1547 | 100–101 |
| slow+down | unleased | 250ms | 546–602 | 1517–1669 | 99–101 |
| slow+down | timer | 250ms | 1017–1025 | 1448–1619 | 99–100 |
| slow+down | product | 50ms | 1152–1166 | 1392–1582 | 27–32 |
| slow+down | product | 250ms | 1157–1182 | 1480–1699 | 18–24 |
| slow+down | product | 1s | 1167–1173 | 1530–1570 | 0.9–1.1 |
| differ | unleased | 0s | 219–500 | 762–1197 | 164–180 |
| differ | unleased | 250ms | 276–521 | 784–980 | 110–160 |
| differ | timer | 250ms | 267–547 | 717–1422 | 113–148 |
| differ | product | 50ms | 275–583 | 654–1318 | 107–160 |
| differ | product | 250ms | 271–533 | 791–1605 | 117–148 |
| differ | product | 1s | 268–558 | 623–1119 | 108–156 |
| differ+slow | unleased | 0s | 279–554 | 596–935 | 185–210 |
| differ+slow | unleased | 250ms | 482–679 | 790–1154 | 183–196 |
| differ+slow | timer | 250ms | 518–871 | 913–1519 | 196–198 |
| differ+slow | product | 50ms | 396–646 | 746–1451 | 103–106 |
| differ+slow | product | 250ms | 550–784 | 1293–1643 | 101–105 |
| differ+slow | product | 1s | 1263–1305 | 1319–1778 | 133–161 |

## What we chose

`product`, with 250 ms.

- Moving bytes at once sends 155 to 183% of the published bytes when nothing is wrong. In the quietest round it saved about 10 ms.
- 50 ms misses the target, at 4 to 6%. Presumably it takes jitter and a busy encoder for a lost copy.
- 1 s moves the fewest bytes. But with differing encoders and a slow preferred site, every slot then waits for that site: 1.3 s, against 0.55 to 0.8 s.
- The rival wins one case. With one site down and another a second slow, it lists in about 0.3 s against 1.2 s. It pays with every byte
  crossing between sites, 6.4 Gbit/s at real size, just when a site has failed, and with a round trip on manifest requests. 1.2 s is well within the promise.
- With differing encoders no rule avoids moving one copy of everything. The rest, up to 60% more under `product`, is a third site that fetches too,
  which happened more on a busier machine.

## Two misses

With a site down, 250 ms moved 1.0, 1.4 and 2.4%: one round of three was over the target, on the overloaded machine.

In `slow+down`, it moves 18 to 24%, where two earlier runs moved 0.9 and 1.3%. In between, a store's clock was made to turn back
slowly from its start, by 125 ms a segment, so a slow site thinks its copies overdue for a while. In a run of 90 s, that site fetched
27 MiB in the first 11 s and no more after.
