# net/http or an event loop for viewers

## The problem

Without caches, 9 million viewers each hold a blocking reload nearly all the time, and all of a channel's are released in
the same instant. The targets were nginx's rate for a static file, under 2 KiB for a held request, and 15,000 of them
answered within 100 ms. The first release used `net/http`, and missed all three.

## Options

| | For | Against |
|---|---|---|
| `net/http` | Correct by long use; TLS and HTTP/2 | Two goroutines and two buffers for each held request |
| fasthttp | A library | Still a goroutine for each connection: 5.6 to 16 KiB when idle, in the starting measurements. Not built. |
| gnet | A library, and 0.5 KiB when idle | It has no HTTP, so the parser would be ours anyway. It copies what a slow viewer has not taken into a buffer of that viewer's own, and has no `sendfile`. Not built. |
| Our own loop on epoll | A held request is one small struct, and slow viewers share one body | About 1,000 lines that read from strangers |

## Measured

`go run ./bench/origin -length 4s playlists segments held`, on a quiet 32-vCPU AMD EPYC, the server on 4 of them. The
packager is in a real cluster with the forward-only rule on. Medians (ranges) of three rounds; nginx 1.22.1.

| | Playlists, k/s per core | Segments, Gbit/s per core | KiB for a held reload | Last of 15,000, ms |
|---|---|---|---|---|
| `net/http` | 24 (23-28) | 16.1 (14.6-16.9) | 33 (33-35) | 154 (128-205) |
| Event loop | 73 (65-79) | 20.7 (20.5-20.9) | 0.79 (0.73-1.04) | 90 (64-93) |
| nginx, static files | 62 (59-65) | 17.7 (16.9-17.8) | | |
| nginx, one-second cache | 36 (34-37) | | | |

The loop ships for plain HTTP on Linux. `experiments/packager -net-http` runs the loser.

Twice nginx's cache was the aim, and this run is just at it, but we do not count on it: a run on one core of a busy
machine gave 1.6 times. There is little left to take. In a profile 86% of the time is in the kernel, 72% of the whole in
the one `send`, and finding the manifest is 4%. With one core, not four, the last of 15,000 took 113 and 155 ms.

## Keeping it correct

Both servers answer through one function, `Reply.Prepare`, and one suite runs on the loop, on `net/http` and on TLS. The
parser is fuzzed against `http.ReadRequest`: where both take a request they must agree on where it ends and what it
asks. A request that announces a body is answered and its connection closed, so there is no body parser to get wrong.

TLS at first stayed on `net/http`, in the belief that `crypto/tls` needs a goroutine for each connection. It
[does not](viewers-tls.md).

## What we got wrong

- The bound on memory held by slow viewers was first split evenly among the loops. Loops share bodies, so on 32 cores
  each had 32 MiB, and would have cut off healthy viewers once 17 top-rendition segments were under way. It is now counted
  once for the process.
- We expected reading many TLS records in one system call to help fetches from stores, as it helped the stores. Reads were
  4% of a recording packager's profile and three rounds showed no gain, so it stayed out.
