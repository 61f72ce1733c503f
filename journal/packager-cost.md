# What a packager spends on each channel

`go run ./bench/origin -archive-span 10 -channels N channels`, on a quiet 32-vCPU AMD EPYC that runs the whole cluster.
One packager records every track, at a bitrate scale of 0.002 so that bytes hardly count, and serves one viewer for each channel.

| Channels | Packager's cores | Millicores for a channel | Lag, p50 ms | Rounds |
|---|---|---|---|---|
| 400 | 0.53 (0.52-0.69) | 1.33 | 231 | 3 |
| 4,000 | 3.5, 3.7 | 0.87, 0.93 | 1,363 | 2; a time limit cut the third and its profile |

The cost of a channel does not grow with their number. The lag at 4,000 is that of a machine with 24 of its 32 cores busy
on average and every slot ending at once. A first try, with 108 stores and encoders in place of 24 and before the stores
bounded the work of a tick, did not publish within two minutes.

We expected following the stores to dominate. At 400 channels it is 4% of the profile, and viewers 3%. About half is
`net/http`'s client fetching each segment for the archive by a request of its own, and a quarter is writing the archive.
Small segments now share a request, and four packagers at 400 channels take 0.6 to 0.7 cores where they took 1.8 to 2.2:
see [scale-on-one-machine.md](scale-on-one-machine.md). The table above is from before that.
