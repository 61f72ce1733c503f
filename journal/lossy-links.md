# Links that lose packets

## The problem

With three real-size channels, Reno, and 0.1% of packets lost between the sites, 158 of 210 slots were over 6 s late, by up to 64 s.
A store opened one trunk for each 16 MB/s. A congestion control that goes by loss keeps a window of about 1.2/√p packets, which at 1% and 60 ms is 290 kB/s. We measured 150 to 210.

More trunks would not do. A segment of the top track has 1.9 MB, so on one connection it would take 6 to 12 s. One order must use many connections, and so must one read by a packager.

## What was built

`transport/stripe` cuts the body of an answer into numbered chunks of 16 KiB. Each goes to whichever connection has room, and the receiver puts them in order.
A trunk turns to stripes in mid-stream, and back a minute after loss last held it up. A packager's read is striped whole or not at all.

**The sender decides,** since only its kernel knows the window. After each 64 KiB it reads `TCP_INFO`. If bytes are waiting and packets have been resent, the window counts towards that peer's average.
A stream gets its rate divided by what that window carries. A trunk asks for three times its channels' rate, and a live read for its size in 400 ms. A stream that is idle opens none.

**A window under eight packets gets no more connections.** On a link that is simply full, each new connection shrinks the windows, which would call for the next.

**BBR gets no stripes.** We expected its windows to speak for themselves, but they are small while it repairs a loss. It opened 132 connections, took a quarter more processor time, and was later.

**On a clean link** the cost is that one system call, and one timer for a write of over 128 KiB. The bytes are the same as before. A request must ask for stripes, so the last release never gets any.

## Measured

Each site and region was a network namespace, with round trips of 20, 50 and 60 ms between the sites and 10 to 70 ms to two regions. Three channels of 16 Mbit/s had differing encoders.
Every link lost packets both ways, for 20 to 30 s with three sites and then as long with one killed. Lag is the median and the worst, in seconds. Each row is one run, on seven cores that other work kept up to fully busy.

| Loss and TCP | Build | Three sites | One killed | Bad slots | Most connections on a link | Stores' cores |
|---|---|---|---|---|---|---|
| None, Reno | Before | 0.17; 0.21 | 0.29; 0.35 | 0 of 120 | 16 | 0.35 |
| | After | 0.17; 0.20 | 0.29; 0.35 | 0 of 120 | 18 | 0.35 |
| None, Reno, each site limited to 200 Mbit/s | Before | 0.19; 0.45 | 0.21; 0.87 | 0 of 180 | 19 | 0.38 |
| | After | 0.18; 0.60 | 0.32; 0.47 | 0 of 180 | 25 | 0.42 |
| 0.1% between sites, Reno, for 70 s | Before | 27; 64 | | 158 of 210 | | |
| | After | 0.22; 0.48 | | 0 of 210 | | |
| 1%, Reno | After | 0.34; 0.77 | 0.66; 2.08 | 0 of 192 | 359 | 0.39 |
| 3%, Reno | An earlier form | 0.47; 1.14 | 0.75; 1.54 | 0 of 180 | 246 | 0.40 |
| 10%, Reno | An earlier form | 18; 34 | 17; 31 | **156 of 180** | 758 | 0.87 |
| 1%, BBR | Before | 0.24; 0.45 | 0.38; 0.73 | 0 of 180 | 17 | 0.30 |
| | With stripes | 0.28; 0.74 | 0.55; 1.51 | 0 of 180 | 132 | 0.37 |
| | After | 0.26; 0.54 | 0.37; 0.56 | 0 of 180 | 15 | 0.32 |
| 1%, Reno, 150 small channels | After | 0.58; 1.53 | 1.34; 2.12 | 0 of 240 | 68 | 0.70 |
| 1%, Reno, 400 small channels | After | 1.74; 6.56 | | **2 of 144** | 116 | 1.63 |

- At 10%, `status` called two of the three stores degraded, and `--can-stop` refused: a link carried 3.2 Mbit/s of the 32 that it needed. The estimate in `status` is rough, since it leaves out TCP's timeouts.
- The small channels wait for their votes, which have one connection for each pair of stores. See the second reading below.
- With a store and a packager of the last release among new nodes, listings stayed on time at 1%. That packager, which takes no stripes, failed four reads.
- More than three real-size channels, and CUBIC, were not tried.

## What failed on the way

Steady loss held from the first run. All the trouble was in the first seconds of a link's loss, or the first use of a link that had been idle.

| What we saw | Cause | Change |
|---|---|---|
| A viewer's segment got 503 after 5 s | The kernel takes a whole segment at once, so the sender saw nothing until the next. | The sender watches a plain body, and breaks it off if the rest would take long. |
| Reads of 3 to 4 s, some 7 s after the loss began | Windows halve once for each burst, and the average trailed far behind. | The average is never over twice the last reading, down to 16 packets. |
| Still a 503 | We watched only between writes, with 512 KiB left to the kernel. That tail alone takes 3 s. | A timer looks at the kernel's queue, and no write is cut up. |
| Still a 503, in one run of three | We guessed the relay, whose last leg was plain. That was true, and not enough. | A relay answers as any store does. |
| Still, in 3 runs of 12 on a very busy machine | A log of each attempt showed it: a packager took the break for a failure and tried up to five routes, each of which had to learn of the loss for itself. | The receiver asks the same sender again. |
| Lag of 7.2 s in one of those runs, just after a site was killed | Not traced. An idle trunk can queue 750 kB ahead of its first invitation, which would fit. | A trunk is watched, and broken off, in the same way. |

After the last change the system test passed 12 times of 12, four at once, with a worst lag of 0.6 to 2.7 s.

## Options not taken

None of these was built.

| Option | Why not |
|---|---|
| Choose BBR for each socket | It works where the module is loaded and allowed, which a program without root cannot arrange. It would also overrule the host's own choice. |
| Ranges of a copy, in parallel requests | The slowest fixed share sets the time, the store reads and checks the copy once for each, and a draft has no size yet. |
| QUIC, or our own protocol over UDP | It needs new ports in every firewall, and costs more for each byte on the clean links that most have. |

## A second reading

A model that wrote none of this ran 400 small channels of six tracks again, and read the kernel's figures for the votes' connections every 1.5 s.
With no loss, each carried 1.1 to 1.3 Mbit/s, so about 3 kbit/s for each channel, and the worst lag was 0.34 s. At 1% loss their windows fell to 5 to 30 packets, and they carried 1 to 3 Mbit/s.
On the links of 50 and 60 ms, up to 940 kB then waited in the sender's kernel, which is over 3 s. The link of 20 ms kept emptying. The worst lag was 3.2 s in 26 s, with no bad slot.

So the limit is that one connection, and not the processors. It is lower on longer links, and for channels with more tracks or with parts. To lift it, votes would have to be striped too.

The lag of 7.2 s in the system test was from before a trunk was watched. Its log has fetches that failed with no bytes for a second, both before and after the kill, which fits that guess and does not prove it.
