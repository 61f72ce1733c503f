# A store's wake-ups

## The problem

At full size 120 stores took 74 to 82 cores, and the aim was a third less. **It was missed:** these changes take 12% off.
On rented machines a sleep of 1 ms costs 65 to 90 µs of processor time, and an echo on a running thread 17. So a store's cost follows how often its threads are woken.

With 250 channels of the mix, a store made 4,000 to 5,900 context switches a second, for 125 channel-slots. An execution trace and `perf stat` had these in a second.

| Woken | Before | After |
|---|---|---|
| The runtime's monitor thread | 1,100 | 360 with 4 ms of slack; not counted with the 2 that it has |
| A link's writer | 323 | Under 8 |
| The flusher, by a call of the core or after its sleep | 250 | Under 8 |
| A waiter for the core's lock | 223 | 119 |
| A fetch's goroutine: its start, and its wait for the sync | 213 | Under 50 |
| The settler of reserves, at each tick | 49 | 0 |
| A trunk's writer, by its timer | 206 | 275 |
| All goroutines | 3,065 | 2,075 |

Each column is one trace of 2 s, and the second had no archives reading. The monitor shows in no profile of Go's own, which is why one of a store on a rented machine had 0.49 cores where the kernel counted 0.5 to 0.7.

A slot on the straight path had these hand-offs between goroutines, one after another. Those in brackets are gone.

- Sender: stream, media log, saver, (flusher), votes log, (link).
- Receiver: link, (fetch), (flusher), votes log, (link). If the bytes are not synced yet, one goroutine waits for all such fetches.
- Sender again: link, votes log, (link).

## What was kept

| Change | Its own gain |
|---|---|
| **Envelopes are written by the goroutine that made them,** once it has left the core's lock. The socket keeps what the kernel has no room for, so nobody waits for a peer. | The second row above |
| **A batch of news ends in one flush, on its own goroutine.** Other news wakes the flusher only if there is something to flush. | The third and sixth |
| **A fetch whose bytes were streamed has no goroutine.** Such fetches end together. | The fourth and fifth |
| **The votes log's appends bypass the page cache,** and its room is zeroed in one write. | Writes to files fell from 430 to 540 a second to 170 to 200. `BenchmarkSyncedAppend`, on a busy disk: 1.29, 1.57 and 1.35 ms before, and 0.74, 1.29 and 0.90 after. Processor time was 203, 195 and 227 µs, against 135, 198 and 153. |
| **The scrub keeps its direct descriptor open.** | Three calls fewer for each of 160 to 200 reads a second |
| **The monitor has 2 ms of timer slack,** in a store with four cores or more. | The next table |

The first five were timed only together, since each is about 1 to 2% and runs differ by more. Three clusters ran side by side on a quiet 32-core machine, on ten cores each.
Each had 250 channels of the mix, stores on one real disk, and `GOMAXPROCS=4`. Figures are of 20 s with no fault, and no slot was bad.

| Three runs | Three stores' cores | Their switches, thousands a second | Median lag, ms | p99.9 |
|---|---|---|---|---|
| `34076ddd` | 1.52, 1.47, 1.49 | 17.3, 17.8, 17.6 | 176, 158, 157 | 314, 304, 306 |
| The first five | 1.36, 1.40, 1.38 | 16.2, 16.3, 16.2 | 155, 157, 155 | 244, 303, 303 |
| **And the monitor's slack at 2 ms** | 1.33, 1.30, 1.31 | 12.6, 14.0, 13.9 | 174, 155, 156 | 369, 304, 307 |
| At 4 ms | 1.27, 1.30, 1.27 | 12.9, 13.0, 12.9 | 157, 158, 156 | 312, 308, 305 |
| At 4 ms, and the workers' at 0.05 | 1.36, 1.30, 1.33 | 11.8, 13.7, 13.7 | 175, 155, 156 | 383, 302, 313 |
| The first five, on two processors | 1.26, 1.27, 1.27 | 13.3, 13.1, 13.5 | 158, 160, 156 | 305, 309, 297 |

The first runs of rows 1, 3 and 5 were the machine's first, and the other three rows ran in turn with them.

In the same way, with Ashford cut off for those 20 s, and then with ten real-size channels that have parts of half a second. No slot was bad. Builds that ran side by side had much the same tail.

| Three runs | `34076ddd` | The first five | And the slack |
|---|---|---|---|
| A site away: three stores' cores | 1.63, 1.52, 1.42 | 1.55, 1.39, 1.30 | 1.44, 1.34, 1.25 |
| Median lag, ms | 234, 190, 199 | 234, 185, 206 | 232, 188, 196 |
| p99.9 | 838, 364, 1,282 | 864, 370, 1,287 | 722, 375, 1,279 |
| Ten channels: three stores' cores | 0.94, 0.99, 0.98 | 0.90, 0.90, 0.91 | 0.86, 0.86, 0.87 |
| Median lag, ms | 153, 152, 149 | 152, 150, 150 | 152, 151, 148 |
| p99.9 | 307, 287, 207 | 286, 288, 307 | 206, 285, 289 |

The cluster is `lockstep drill scenarios/mix.yaml --set=channels=250`. Cores and switches are the sums of each thread's `schedstat`.

## The monitor's slack

The monitor takes a processor away from a call that waits for the disk, after it has seen that call twice. It polls quickly after every such call that finds it asleep, so in a store it never backs off.
Only timer slack slows it, but slack for all threads would also delay a slot's own timers. A thread can set only its own without privileges, and inherits its creator's.
So all start with the longer one, and ten times a second a goroutine gives the shorter back to whichever thread runs it. The monitor runs none.

4 ms gains 3% more. But eight readers of a slow volume can hold all four processors, and live work then waits for up to two of the monitor's sleeps at each hand-off. That harm is reasoned, and was not measured.
With 2 ms, packagers took 3 to 5% less and encoders 7 to 8%. Neither has it: a packager often runs on one processor, and an encoder would pass it on to ffmpeg.

## What was not kept

| Idea | Why not |
|---|---|
| Two processors while a store is calm | It gains 8%, as the last row shows. But a host's stalls begin without notice, and the two logs' syncs can hold both. The tail comes first. `GOMAXPROCS=2` gives it. |
| One processor | In one run on a crowded machine, such a store made 1,600 switches a second beside 2,800 with two. The whole cluster fell behind in that run, so it says nothing of lag. |
| `GODEBUG=schedtrace` with a long period, under which the monitor never sleeps deeply and so backs off to 10 ms | Not built. It prints to the log, and has the harm of a long slack five times over. |
| No sync of its own for an outcome that a store has only been told | It ran once, but rows to packagers then made every such write urgent. The simulator flushes after each call, and would have to do the same. By arithmetic it saves a fifth of the votes' syncs. |
| Holding growing bytes for 40 ms, on uploads and trunks | Not built. On a link of 2.5 times the bitrate, such a burst takes 16 ms, and a slot's last bytes may come just behind it. |
| One record or message for a channel's tracks | They already share each write, sync and envelope. The trace has about 20 batches of copies a second, for 125 channel-slots. |

**A wrong guess:** we expected the hand-offs to be most of the switches. They were a third of the goroutines' wake-ups, but only 8% of the threads', since most came together.

## What stands in the way

Nothing here was measured on separate machines, or with a tiebreaker.
A profile of the store before these changes is flat. Serving archives was 18%, uploads 18, the scheduler and its monitor 15, links 10, trunks and fetches 9, the two logs 7, the scrub 4 and ticks 4. No function of ours has 1%.
A store still makes about 4,500 switches a second. Its processors start about 1,300 times, for 500 timers, 500 reads of sockets and its disk. Go wakes a second thread for most of those, to look for more work.
Only a store on one thread would avoid that, and its disk calls would have to be asynchronous. The largest single sources that are left are the trunks' timer of 1 ms, the monitor, and net/http's goroutine for each request.
