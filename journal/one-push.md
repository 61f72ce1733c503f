# One push from a venue

**Problem.** A school has one uplink and OBS. Lockstep took no RTMP, and an SRT sender reached only the encoder that listened. A trial built its own gateway from nginx-rtmp and three ffmpegs, and still lacked keys, routing and redundancy.

## Who finds whom

| Option | Why not, or why |
|---|---|
| The gateway looks the key up in the plan, and sends to three encoders | An encoder follows only its share of the plan, so every gateway would need every pushed channel and its key. Every encoder would need a listener, and a move would need both ends to agree on when. |
| The gateway asks the control log for each key | No push could start while the log has no quorum. |
| **Encoders tell every gateway their keys, and fetch** | Chosen. A gateway needs no plan, and sees only digests. A move, a drain or a new key is only a change in what some encoder asks for. |

The price is a connection from each encoder that has pushed channels to each gateway, and a wait of up to 1.5 s before a wrong key is refused, since a key may be newer than the encoders' last word.
Each push has a connection of its own to each encoder, so a large one delays no other. The gateway logs 4 s of packets, and a reader that is broken off goes on from its number.

## Two pushes with one key

The two may be at different gateways, so no gateway can choose. Each encoder chooses from the gateways' notices, and has the loser ended, which makes the sites agree.
"The newest wins" was rejected because two senders that both reconnect would take turns for ever. The arbiter of SRT listeners was not reused because it lets an older caller take the feed back, and an old TCP connection does wake to flush its buffer.

## Timestamps

Stamping pushes by the gateway's clock was considered, so that a reconnect would need no anchor. A sender's first burst then leaves it up to a second from where the old anchor puts it, which is too near to count as a jump and stays as lag.
So timestamps keep the sender's origin, and a reconnect is a jump like a head end's restart. The anchor takes about 0.6 s, during which the frames are kept.

Only the times at which pictures are shown are steadied. Sound already has a steadier in each encoder, which needs no agreement.

- Tracking the phase and rounding to the nearest frame was rejected on paper: timestamps that swing by 11 ms each way also fit a grid half a frame off, on which every second picture is lost. Counting pictures has no such state.
- Pictures must be counted in the order in which they are shown. The first version gave up the pictures that it held whenever the streams were listed anew, and ffmpeg sends AAC's configuration after the first pictures.
  That put three out of order, after which the encoder's ffmpeg distrusted presentation times for good and went by the jittering decode times. 18% of the pictures were lost.

## Limits on a sender

A sender that is ahead of real time was first held back at 1.5 s. ffmpeg starts a live source with the 5 s that it has probed, which would have stayed as delay, and in SRT as steady loss. The limit is 8 s.
gosrt drops what it holds when a sender closes, which was the last 800 ms of every push, so the proxy delays that packet.

gortmplib's `Reader` takes over 2 s to start, and its other readers refuse much that is valid, so [the gateway has its own](reading-rtmp.md).

## Measured

Eight pushes of 720p30 at 3 Mbit/s, from ffmpeg to `lockstep up` on four busy cores, with both tracks copied. Each figure is from one run, and costs are processor time over 15 s.
The gateway's is what its encoder's process used beyond the other two sites'. MediaMTX, from conda-forge, passed the same pushes to three RTMP readers each, without TLS.

| For each push | RTMP | SRT |
|---|---|---|
| The gateway | 0.014 cores | 0.027 |
| MediaMTX | 0.027 | 0.044 |
| A site's encoder and its ffmpegs | 0.029 | 0.021 |
| From starting ffmpeg to the first listing | 3.4 to 4.1 s | 4.5 to 4.9 s |

### From the first byte to the first listing

A relay stamped each push's first byte, and the media playlist was polled every 20 ms. The push was the same, with a keyframe every 2 s and both tracks copied. There were six of each, at random moments, on nine busy cores.

| Seconds | RTMP | SRT |
|---|---|---|
| Lockstep, with the channel on air | 3.26 to 3.34 | 4.33 to 4.34 |
| Lockstep, with `start_with_push` | 3.25 to 3.32 | 4.33 to 4.35 |
| MediaMTX 1.17.1 with its default, low-latency HLS | 4.07 to 4.11, and once 6.08 | 2.10 to 2.13, and twice 4.11 |
| MediaMTX with `hlsVariant: fmp4` and 2 s segments | 8.07 to 8.09, and once 10.08 | 6.11 to 6.12, and once 8.11 |

So Lockstep is sooner over RTMP, and 2.2 s later than MediaMTX's default over SRT, of which 0.8 s is the latency that it asks for.
One segment would allow about 2.3 s. ffmpeg probes for all 3 s of `-analyzeduration` at each run's start. With `-scan_all_pmts 0`, three of four starts with a push took 2.3 s over RTMP, but a channel on air still took 3.3 s.
That was not traced, and the option is not in, since it changes how every feed's runs start.

## A second reading

A model followed the README on a cluster with a tiebreaker, spread epochs and encryption. Wrong and rotated keys were refused with their cause. No key showed in the logs, the metrics, the console's API, or anything that a reader could print.
An admin's history does show keys, and so does the plan's copy in each archive.

For 15 s a gateway was given 400 idle callers, and 160 connections and 3,200 datagrams of junk a second. Its push had no gap, and a second, unpaced sender was admitted meanwhile.
In two earlier tries that sender did not get in. In one it met the burst of 400, which drops the oldest callers. In the other the processors were starved, and the first push had a gap too.

At 30 a second the players' test of a copied track was out by 9 frames in five minutes. The page numbers protected pictures at 29.97, which makes exactly that.

Fixed were a wrong picture at [a takeover in an open group](copying-and-presets.md#presets), the losses of [a late sender](bugs/late-sender-loses-pictures.md), and a push that stayed at [a site that is cut off](bugs/sender-stays-at-a-cut-off-site.md).
It left [a quick reconnect](bugs/quick-reconnect-loses-pictures.md) and [a copied track's missing picture](bugs/missing-picture-costs-a-copied-segment.md) as bugs with marked tests, and their files say what became of them.
