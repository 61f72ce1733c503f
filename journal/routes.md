# Routes: moving differing bytes by rule

## The problem

Real encoders never match, so every published byte must cross between two sites. The store treated that as a repair: both sites
offered, a ballot chose, and a guess in the host, which the simulator only faked, began the transfer early. One site was preferred for
every channel. Its death left a whole slot of everything to move at once, and was noticed after 500 ms: 1.7 to 2.1 s of lag at 10 channels.

## The design

A route is a pure function of the order, who is prompt, and whom each site shuns. Its receiver asks the host for a stream, holds its own offer back,
and offers the sender's bytes, so ballot 0 decides and the rules of agreement are untouched. The host tells the core nothing of a stream. It only
makes the later fetch short, and only if the digest matches. Nothing in it depends on a slot's length, so a low-latency part can be routed alike.

Options for agreeing on the route, judged on paper:

| Option | Why not |
|---|---|
| Each site judges the others from outcomes | A site that is passed over learns the outcome before its own copy ends, never offers, and never comes back. |
| Each upload announces itself | A message for every segment, and an encoder that sends whole segments announces too late, so pictures flip. |
| A site blames whoever was late, and keeps it to itself | With a slow sender, the third site blames the innocent receiver. |
| **The two ends blame each other, and say so** | Chosen. It needs no message while all is well. Link, disk and input are judged alike. |

Orders are spread over all six permutations and not three rotations, so that after a death both survivors send.

Whether copies differ is remembered for each track. A sender learns nothing from its own copy being chosen, so only a receiver or a third site clears the flag.

## Measured

One run each, on one machine that other work kept at a load of 30 to 200 on 32 cores, so lags are upper bounds. No run had a bad slot.

| Differing encoders | Before | Median | p99.9 | Worst |
|---|---|---|---|---|
| 25 real-size channels, links of 2.5 times the bitrate, the fastest site killed | worst 2.1 s at 10 channels | 306 ms | 894 ms | 912 ms |
| 40 channels, one site's disk full | every slot 1.5 s | 263 ms | 501 ms | 501 ms |
| 40 channels, one site's links at a third of the bitrate | up to 2.4 s | 358 ms | 2,040 ms | 2,054 ms |

With the disk full, 106% of the published bytes crossed between sites; with the thin links, 132%.

## What is not good enough

- A sick link was still worse than a dead one, since it took a slow slot to shun a site. [lag-through-a-loss.md](lag-through-a-loss.md) goes on from there.
- The guess that a stalled upload would need a peer's bytes is gone. It saved about 190 ms at p90 on slots that a drop-out spoiled while a site was down ([prefetch.md](prefetch.md)).
- The third site still writes a copy that is not used.

A fault that the simulator found: a route whose sender was prompt but silent, with no copy anywhere, kept the other two from their ballot for a gap. A route now holds only once some copy is known.
