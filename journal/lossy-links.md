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

**On a clean link** the cost is that one system call, and one timer for a write of over 128 KiB. The bytes are the same as before. A request must ask for stripes, so the last release never gets any.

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
