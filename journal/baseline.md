# The baseline

The baseline is commit `31c723f`: the first that was shown to do the whole main job with real processes. Later
speed work is measured against it, in [docs/performance.md](../docs/performance.md).

It ran on separate virtual machines (AMD EPYC; 4 cores for each site and each region), with the reference load's input
delays, drop-outs and round trips: 400 channels at bitrate scale 0.05, every playlist followed in all four regions.
Each row is one run.

| Run | Bad slots | Lag, ms: median | p99.9 | worst |
|---|---|---|---|---|
| `lockstep check` for 5 minutes | 0 | 295 | 449 | 503 |
| `northwind.yaml`, with Ashford killed for 60 s of 150 | 0 | 355 | 551 | 1,246 |

In the second run the stores took 1.91 cores and the packagers 2.40. Media between sites was 0.42% of the bytes
published, and stores wrote 1.02 bytes for each byte ingested. Viewers were served by net/http.

## The attempt before it

An earlier 5-minute check found 251 avoidable gaps, all in the one slot in which it started. The source and the
observer shared a machine, and the observer had just opened 9,600 connections through the same network tunnel. We took it
that the tunnel dropped the source's datagrams, and gave the source its own machine. A later run confirmed that the
tunnel does that ([separate-machines.md](separate-machines.md)). The judge goes by what the source *sent*, so it blames
the cluster for frames that no site ever got.
