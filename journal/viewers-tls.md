# TLS and HTTP/2 in the event loop, and a door for handshakes

## The problem

CDNs and browsers fetch with TLS, and TLS went round the [event loop](event-loop.md) to `net/http`. A review measured 52 µs a
playlist against a floor of 21, and 47 KiB for a held reload against 8. When 15,000 TLS viewers arrived at a 2-core
packager, all were let in, lag reached 29 s, and the links to the stores dropped.

The figures below are from `go run ./bench/origin -protocol tls` (or `h2`) on a 32-vCPU AMD EPYC that **other work kept at a
load of 15 to 60**, unless they say otherwise. Rounds differed by up to 1.8 times, so trust only the large ratios.

## crypto/tls without a goroutine

We had written that `crypto/tls` needs a goroutine for each connection. Only its handshake does. It can read again after a
timeout, so an empty socket reports one. Its writes go to memory, and the loop sends them. The handshake is a coroutine
(`iter.Pull`) that pauses in `Read`, so the loop decides when it gets the processor.

| Option | |
|---|---|
| Kernel TLS | Not in this kernel, and `crypto/tls` does not hand over its keys. Not built. |
| Handshakes on goroutines of their own | They would compete as equals with the links to the stores. Not built. |
| The above | One core, one round: 57 k playlists a second against 24.6 for `net/http`, 39.7 for nginx and 75.3 for the floor. Segments 11.2 Gbit/s against 8.6 and 5.3. A held reload took 11.1 KiB at the peak. |

Sealed bytes cannot be shared or taken back, so a stalled viewer would keep a whole step of them. The loop asks the kernel
how much room the socket has (`SO_MEMINFO`) and seals only that, from 4 to 256 KiB. What is left over counts against the
bound on slow viewers. By itself, a step of 256 KiB against one record of 16 gave 6.4 and 7.2 Gbit/s against 4.9 and 5.1.

The floor is `experiments/viewerfloor`. For segments its sockets block, and in one run the product beat it, so there it is
a yardstick and no bound.

## HTTP/2

The first version passed connections that chose HTTP/2 on to `net/http`. That would have left browsers and Apple's players
with the old cost, and with no order between live and rewound responses, so we replaced it without measuring it.
`x/net/http2` parses frames and unpacks headers; the streams and windows are ours. On two cores, in one round, that gave 30.1 k
playlists a second per core against nginx's 25.5, 7.3 Gbit/s against 4.3, and 11.9 KiB for a held reload with its connection.

- Responses' headers are not compressed. That costs about 300 bytes each, and saves a table for each connection.
- Viewers are asked to keep their own table to 1 KiB. We did not measure that by itself. Our client sends four headers, so a
  browser's connection weighs somewhat more than the figure above.
- A profile of segments: the kernel 40%, the cipher 33%, copying 17%. Two of the three copies lie in and around
  `crypto/tls`, which cannot seal into a caller's buffer. In playlists the kernel has 47%, and no other function 4%.
- h2spec passes 135 of its 145 cases. In the other ten a client breaks a rule about request bodies, trailers, priorities or the table's size, or
  goes on with a stream that has ended, and we ignore that where it expects an error. curl and Chromium fetch from it.

## The door

A viewer who is inside cannot be shed without harm, so the choice has to be made before the handshake. There are three rules.

1. A handshake begins only when its loop has nothing else to do, in slices of 1 ms with as long a rest.
2. It begins only while the process has used under 70% of its cores. A loop is idle between two slots' bursts until it is
   completely full, so the first rule alone leaves no slack. Each viewer is charged 1 ms on entry, since its load shows only
   with the next slot.
3. The first 256 connections for each core are always let in. We chose that over a small steady share for handshakes, which
   would let a retrying crowd in one by one until the packager was overloaded.

`bench/origin rush`, 30 s, one run each. The machine's other work took some of the two cores, which the door does not see.

| | Let in | Listed after the slot's end: median, worst | Segment fetched, worst | Links dropped |
|---|---|---|---|---|
| Without the second rule | 3,757 | 0.44, 4.9 s | 6.9 s | 0 |
| All three | 4,118 | 0.26, 1.8 s | 2.1 s | 0 |
| All three, HTTP/2 | 3,790 | 0.46, 3.0 s | 4.5 s | 0 |

In the second run five viewers failed after their handshake; we did not record why. The price of the fee is that a core lets in at most about 500
viewers a second, even if they want only playlists. Nothing is shed if those inside later ask for more.

## On a quiet machine

The same hardware with nothing else running, the server on 4 cores, and the same benchmark built against the last release too.
Medians (ranges) of three rounds; one round for the release and for the rush.

| For each core | The release | Now | nginx, static | Floor |
|---|---|---|---|---|
| TLS playlists, k/s | 17.2 (nginx 29.3 beside it) | 46 (36.3-48.5) | 34.2 (32-35.5) | 57.6 (56.3-59.9) |
| TLS segments, Gbit/s | | 7.86 (7.81-8.5) | 5.39 (5.1-5.41) | 8.38 (7.96-8.89) |
| Plain playlists, k/s | | 69.4 (65.6-71.8) | 53 (48.5-64.5); as a cache 34.8 (27.9-36.6) | 84.2 (80.6-85.2) |

We did not tune the plain path. It is 1.99 times nginx as a cache, and the floor is 2.4 times. At a load of 60 to 90, on two cores, it was 0.92 times
static and 1.34 times the cache, and the floor did no better. Our p99 at saturation is about three times
nginx's, with TLS or without; we did not look for the cause.

| The rush | Handshakes completed | Then failed | Listed: median, worst | Fetched, worst | Links dropped | Gbit/s | Cores | Peak MiB |
|---|---|---|---|---|---|---|---|---|
| The release | 29,618 | 14,618 | 2.7, 11.8 s | 12.2 s | 3 | 10.2 | 1.99 | 1,237 |
| Now | 5,132 | 0 | 0.23, 1.06 s | 1.9 s | 0 | 10.7 | 1.3 | 587 |

## What we got wrong

- Under `net/http`, we cut off a stalled HTTP/2 reader by resetting its stream, but a reset cannot leave through a full
  socket. It now closes the socket. Even then one body sometimes stayed reachable in a test, and we did not find why. The event
  loop resets the one stream, and the same test shows that its body is collected.
- The loop's tests under the race detector time out on a busy machine when many copy 24 MiB at once, so the HTTP/2 ones run one at a time.

## The packager beside nginx, and under rewinds

These figures are from before a few workers took turns on the event loops.

`go run ./bench/origin -length 2s`, with `-protocol tls` or `h2`, on a quiet 32-core box with the server on 4 cores, beside nginx 1.22.
Medians (ranges) of three rounds. Every answer is checked, and the forward-only rule is on. The floor is the least Go server, `experiments/viewerfloor`.

| For each core | Lockstep | nginx | Floor |
|---|---|---|---|
| Playlists, thousands a second | 69 (66–72) | 53 (49–65) static, 35 (28–37) as a cache | 84 (81–85) |
| The same with TLS | 46 (36–49) | 34 (32–36) static | 58 (56–60) |
| Their p99 at saturation, ms: plain; TLS | 17; 21 | 5.4; 7.5 | 6.3; 8.2 |
| Cached segments with TLS, Gbit/s | 7.9 (7.8–8.5) | 5.4 (5.1–5.4) | 8.4 (8.0–8.9) |
| The same without, in an earlier run | 15.6 (14.7–17.2) | 14.6 (12.4–15.1) | |

With HTTP/2, one round on a busy box gave 1.2 times nginx's playlists and 1.7 times its segments. A held reload with its connection takes
0.8 KiB without TLS, 11.1 with it and 11.9 with HTTP/2 (the last two from one round each). Systems other than Linux use `net/http`, which
serves about a third as many playlists and takes 36 KiB or more.

In `bench/origin rush`, 15,000 TLS viewers arrive at once at a 2-core packager and fetch every segment at real size. In one run it let in 5,132,
none of whom failed. They saw each slot within 1.1 s of its end and had its segment within 1.9 s, and no link to a store dropped.

A recording of 6 hours whose indexes are not in memory takes 35 ms (33–36) to list. The first release took 23 (23–26).

| Also | |
|---|---|
| Live lag with 8,000 viewers rewinding, 40 channels | Median 114 ms against 110, worst 177 against 187. No live request failed. |
| Start to all channels live, with 1 hour and 14 days of history | 340 ms (193–361) and 149 (86–386) |
| A live manifest; a 10-minute recording | 0.18 and 0.18 ms; 0.69 and 1.14 ms. The history was synthetic. |
