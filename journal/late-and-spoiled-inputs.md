# Late and spoiled inputs

[lag-through-a-loss.md](lag-through-a-loss.md) ended with a steady p99.9 of about 700 ms, and put the tail down to queues. That was mostly wrong.
Lags here are in ms, as median / p99.9 / worst. Each is one run of 50 real-size channels with differing encoders, on 23 separate machines with the
reference round trips, four stores a site, four regions archiving and 14,000 manifest requests a second.

## Where the time went

A build with a log line for each stage gave, for every slot, when each site had the last byte, had it durable, began and ended a fetch, and decided.
To see enough drop-outs, the first runs had five times the profile's. Times are after the slot's end.

| Sender to receiver | Last byte | Durable | Fetch begins | Fetch ends | Decided |
|---|---|---|---|---|---|
| Ashford to Brennan Point | 48 | 57 | 66 | 70 | 91 |
| Ashford to Coralline | 47 | 57 | 96 | 110 | 142 |
| Brennan Point to Coralline | 101 | 115 | 154 | 159 | 189 |
| Coralline to Ashford | 197 | 209 | 243 | 252 | 305 |

So a sender offers 15 to 30 ms after the floor's last frame, about 10 of them its sync, and each hop then takes up to 20 more than the wire. We found no single wait of 50 ms. The slots over 450 ms had these causes:

1. **A sender's copy came up short**, in nearly all of them. The next sender's whole slot was then fetched from cold, in 130 to 700 ms.
2. **The receiver lacked the new sender's init segment**, after a death. It had missed the announcement while links came up. Its stream was through before the answer to its question, so it threw the bytes away and fetched them again.
3. A stream stood still for a little over 200 ms, which looks like TCP's least timeout. This is left.

## A spoiled copy turns the route

A site now says at once that its copy of a slot has a hole, or that its input has stopped, and that one slot's route treats it as a sender with nothing to send.
It is not an early "no copy": that counts towards a gap, and the frames may only be late. Nor is it a shun, which would move the slots on either side too.
A source that stalls everywhere spoils all three copies, which leaves the route as it was. Silence counts only while the encoder gets to run, or a short pause would change pictures; that was added after the runs below.

For other encoders than the stand-in, the store sees a hole only when the frames after it come, and does not see silence. That path has a unit test, and was not timed.

## The laggard receives

A third of channels waited for Coralline's input. Putting it last had been tried by hand: it gained 40 ms, but a death of either other site then broke every route,
and one link carried a whole slot of everything (worst 1,866). A receiver needs no input of its own, so the laggard now only changes places with the second site.
A death still moves two thirds of the channels, half each way. While a site is away the laggard sends its share, and those channels are as late as before.

Stores compare the source's time, less half their best round trip, so their own clocks need not agree. Only a site itself says that it lags or has caught up, after three comparisons
in a row, and from a slot that has not begun. Pictures change once, about five slots after a channel starts. A channel's own `order` is never touched.

## What each gained

The changes were built together. The runs between them show most of what each is worth.

| Five times the drop-outs | Steady | Ashford cut off |
|---|---|---|
| Before | 222 / 1,105 / 1,147 | 297 / 840 / 889 |
| All three, with the first two faults below | 196 / 686 / 720 | 241 / 665 / 668 |
| Without the first fault; one store's machine had half its time stolen | 191 / 928 / 953 | 223 / 456 / 468 |
| Without either | 182 / 507 / 551 | 219 / 504 / 519 |

The median is the laggard's doing: it fell from 183 to about 140 ms at the stores in the first of those runs. The tail is the spoiled copies'. The init segments' share was not measured alone.

A second run of the second row, with CUBIC, had 185 / 520 / 532 and 272 / 751 / 770. One of the third, with CUBIC and a short timeout on the same starved machine, had 193 / 1,633 / 1,661 and 231 / 521 / 529.

Two faults on the way:

- The stand-in took frames that it was holding back for a hole, in audio at every site. Routes went round in circles, and a site's return cost 600 to 2,000 ms.
- **The earliest site never knew that encoders differ.** It is offered only its own bytes. So when its copy was spoiled it took no stream, and then waited 250 ms for a match.
  That was so before, and hid among the cold fetches. Its peers now tell it. It also used to forget, whenever its copy was chosen against the route as it saw it. Now a like copy counts only if it came before the site's own offer.

Hushing background bytes for a slot that had already ended made refilling a lost disk a second slower in the simulator, and was taken out.

## What is left

With the profile's drop-outs, the same build had 176 / 385 / 419 steady, 194 / 431 / 525 with Brennan Point's disks slow, and 190 / 862 / 871 with Ashford's links at a third of the bitrate.
Two sites were then out for 30 s. Playlists moved again after 2.1 s in the median, and 4.5 at worst.

**The slot of a death misses the target when the death is close to its end.** We stopped one site's stores at chosen moments:

| Site, and ms after the slot's end | Worst lag, BBR | CUBIC, no slow start after idle, least timeout 20 ms |
|---|---|---|
| Ashford, −300 | 680 | 411 |
| Ashford, −100 | 554 | 662 |
| Brennan Point, 0 | 832 | 948, and 1,321 in the slot after |
| Ashford, 50 | 1,006 | 945 |
| Brennan Point, 120 | 1,327 | 934 |
| Coralline, 50 | 612 | 625 |

The worst is a sender that dies between its offer and its vote. The receiver has spent its one offer on those bytes, so 200 ms later the third site must fetch them all, which took up to 700 ms.
Only `standby` has them at hand. The other congestion control changed too little to recommend.

With one site cut off and a second site's store on the machine that had half its time stolen, the pair left their route for ballots. One channel was 6.4 s late, which broke promise 5, and one live request was refused.

The 220 refused requests of the earlier run cannot be traced, since its records are gone. The judge blames a live manifest that is answered with a status over 400, and it blamed none. Here such unblamed
failures (25 to 134) came only in runs where some playlist stood still for over 5 s, and the records keep no more of them than their number.
