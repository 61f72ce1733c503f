# Drills on real processes

## Links without root

| Option | |
|---|---|
| Network namespaces and netem | Real packet loss, but it needs root and kernel modules, and operators should be able to run a drill on a laptop. |
| Hooks in the product's dialer | Test code in the product, and it would miss any connection that was made another way. |
| A TCP relay on every path, and a cluster file for each node | Chosen. Nodes know each other by certificate, so they need no change. |

These were weighed, not measured. A relay cannot drop a packet, so it does what the application would see: a lost packet holds
up all behind it for a retransmission timeout, and a cut holds bytes until it heals. A refused connection would have been
simpler, but it tells the caller at once, which a partition never does. The relays also count the bytes between sites,
apart from the product's own counter. They ran inside the drill at first. At 400 channels, the fetches after a long pause and
9,600 followers then passed one process's 20,000 open files, so the relays got a process of their own.

A failing disk is a file size limit of 0, set on the running process. A full one is `max_disk`. Power loss, slow disks and
wrong host clocks are beyond one machine without root, and are left to the simulator and to separate machines.

## What the drills found

The simulator had the same cores, so it is worth noting which bugs needed real processes, or a fault that it did not yet have.

| Scenario | Seen | Cause | Fix |
|---|---|---|---|
| The very first run | No bad slot, but a median lag of 1,423 ms | A small segment is uploaded whole, so its first fragment arrives 1.5 s after its time. "Each newer frame re-anchors the clock, even backwards" set the store's clock back, and a lease granted by that clock held the next vote. | The store goes by the newest frame of a batch, and turns back slowly. Median 127 ms. |
| `kill-sites`, `differing-encoders` | 1.5 to 1.7 s for one slot after each restart | The same, for the first timestamp after a start, which was believed outright | The first is damped too. |
| `partition-partial` | 39 slots `unfetchable` | A region that reaches one site lists a slot by the relayed question. If that site missed the frames, the bytes are only where the region cannot reach. The design relays the question, and forgot the bytes. | A store passes a peer's copy on when asked. |
| `source-jump` | 492 bad slots, then 96, then 78 | Stores see only a few timestamps a segment. Short copies and resends broke the run that bears a jump out. After a jump back of 15 s, every later slot was a gap. | Any two uploads that agree bear it out. |
| `differing-encoders` | 2 to 8 slots `unsaved` | For a moment after listing, a site that had voted for a peer's copy but not yet heard the outcome showed its own under `/copies`. The bytes were there, but nobody outside could tell. | It shows the copy that it voted for. |
| `input-late` | 6 slots `avoidable-gap` | When a delay of about one segment ended, the first frames on time were doubted. A later one was just credible and moved the clock with no jump, so nothing took the first ones in. | Doubted frames are taken whenever the clock agrees with them. |
| `two-down-one-back` at 400 channels | 21,705 slots `late`; none at 10 channels | See below. | |

## Coming back from a pause

The live edge needs a whole window decided. If the site that returns made no copies meanwhile, that is 13 slots of 2,400 tracks
to fetch, and it began only after its 2 s wait for old leases. Fetching is not voting, so it now fetches during the wait.

Seconds from the site's start to the last playlist's listing, at 400 channels and a bitrate scale of 0.02. The limit is 5.
The machine's 32 cores were shared and overloaded (load average 50 to 105), so these show a direction and no more.

| | Runs |
|---|---|
| Fetch after the wait | 6.0, 10.0, over 13; one earlier run met the limit |
| Fetch during the wait | 3.9 |
| The same, and at most 1,280 connections to a peer | 8.6 |

We had guessed that TLS handshakes were the cause, since the relays held 6,000 connections. The cap did not help, and the
count rose. Probably a fetch that waits for a connection runs out its second of silence, and each one that is given up costs a
new handshake. [catching-up.md](catching-up.md) has what was done about it, and the link that real size needs.

## A false alarm

`kill-sites` moves about 30% of the published bytes between sites, against a target of 2%. That is
the rule that keeps every segment at two sites: what was decided during one site's outage is at two sites only, and the next
outage takes one of them. One site loss in the reference load moves 0.5%.

## Starved processors and sick disks

They had to work on any build, so that an old one can be watched failing, and leave no switch in the product.

| Fault | Chosen | Not chosen |
|---|---|---|
| Few processors | Stop the process whenever its own CPU clock is over its share | Cgroups need privileges. Busy loops beside it also slow the other nodes and other tests. |
| A slow disk, failing reads | strace, attached for the length of the fault | FUSE or a device mapper need privileges and slow the healthy run too. strace slows the node's other calls, so the site is somewhat sicker than asked. |

On 32 processors a starved store overdrew in one go and then saw a long pause, which is the case that it already notices. It is
now also confined to a few processors.

The first release under the strict judge, one run each on a busy machine, in bad slots:

| Scenario | Result |
|---|---|
| `all-stores-down` | 1,200 avoidable gaps |
| `only-copy-away` | 216 avoidable gaps |
| `restarting-holder` | 144 gaps, of which the judge can blame 24 |
| `quick-turns` | 144 late; the worst lag is 17.6 s |
| `starved-then-lean` | Never caught up: 8,153 avoidable gaps, and a lag of 69 s |
| `failing-reads` | 420 segments at no site |
| `full-disk-then-cut` | 288 segments at one site |
| `region-down-small-disks` | 208 avoidable gaps |
| `sick-sites` | Clean, with a worst lag of 3.1 s |
| `starved-stores` | Clean, so it shows nothing that was wrong |
| `skewed-tracks`, `changing-inits` | Cannot be run: that release's stand-in has no habits |

Two first tries had no teeth. `failing-reads` passed: packagers answered from their caches, and whatever the store threw away it
fetched again. It now has no cache to speak of, and the other holder loses its disk. `starved-stores` passed with 100 channels
at 0.01 cores, and with 300 at 0.05 and at 0.15, and we did not find the setting at which a spike of 10 to 14 s loses slots, as
busy loops on the stores' cores do. The spike of 25 s in `starved-then-lean` does.

## What the observers and the stand-in cost

On a busy 32-core machine, over loopback: the source took 0.85 cores for 4,000 channels, half of it in sending datagrams; an
encoder 0.15 cores for 20 real-size channels; and an observer 2.8 cores for 23,000 manifest requests a second. Viewers used to
wait a whole interval after each answer, so a slow or distant origin lowered its own load. The interval now runs from the request.

## The same scenarios on the redesigned store

These ran on a machine whose load average was 45 to 170, so they show what passes and not how fast. All the scenarios in the table
above but `starved-stores` were run again, as was `stuck-channel`. `quick-turns` was late three times (worst 8.1 to 18.5 s), and clean
once on a later build (5.2 s). `starved-then-lean` lost no slot, but was late: live took about 15 s of the lean phase to come back, and then stayed 5 s behind.
Whether a third of a core suffices for this store when steady was not measured.
The others were clean when last run. Twice, several separate drills were late at one and the same moment, which we put down to the
machine; `overlapping` had 17 avoidable gaps in one such moment, which have not been explained. It was clean on a quieter run.
