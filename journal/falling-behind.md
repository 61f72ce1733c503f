# The cost of being behind

## The problem

On separate machines of 4 cores, 400 small channels took 7.6 to 10.9 s to come back after two or three sites lost power. The target is 5.
[Batching the fetches](catching-up.md#on-small-machines) had not cured it, and a profile was flat. The audit's record also showed that slots with three healthy
sites took 7.5 s in those moments, so a whole store was backed up, and not one kind of fetch.

## How we saw it

We had been timing whole runs, which scatter. This time each site's store and encoder were pinned to one core from their start, data went to a real disk, and a
throwaway build logged four times a second what the core did. With two sites down for 23 s, the returning store needed about 31,000 fetches. It did this:

| In the first 6 s | Count | Why |
|---|---|---|
| Steps of a run | 670,000 | Every waiting run had its timers looked at up to ten times a second. |
| Messages in | 335,000 | Each was repeated every 300 ms, and a peer that is behind answers later still. |
| Fetches in the 2 s start delay | 4,400 to 6,800 | Its own first uploads came late, so it took every missing copy to be queueing, even those from before its encoder started. |
| Older slots fetched a second | 2,500 | 256 at once, over a round trip of 60 ms, and only when a timer asked. |

After all three sites were down there is nothing to fetch. Yet 26,000 gaps each had a ballot, and some reached a third round, because the answers queued for
longer than a leader waits. Once we counted them, packagers' questions were a third of what a store heard: 12,000 to 40,000 a second, none of which could help.

All of these grow with the time that the store is behind. That is why runs scattered, and why a machine half as fast took more than twice as long.

## What we built

| Change | Where |
|---|---|
| Live slots that are all overdue when they are opened share one run, and so one ballot. They are never joined later, since each has its own timers. | `store/track.go` |
| Timers run at three paces, each with its own budget: tracks that are being published, tracks that are not, and the backlog. When a store starts to vote or a peer comes or goes, every run is stepped at once. | `store/sweep.go` |
| Each pace repeats at most 10,000 records a second. A peer that says "no copy" of a slot that has an offer here is answered at once, and again at each repeat while both peers say so. | `store/sweep.go`, `store/vote.go` |
| Late uploads no longer hold up overdue slots from before the start, unless an encoder is resending. | `store/resend.go` |
| The backlog queues for its turn like the window, and is fetched during the start delay too. Small segments count only by their bytes, 64 to a request. | `store/catchup.go`, `store/flow.go` |
| Questions that do not help slow down to one a second, until the edge moves. | `packager/freshness.go` |
| An encoder resends up to 96 old segments or 24 MiB at once, where it was 32 segments. | `encoder/store.go` |

Worst lag less the outage, in seconds, with one core for each site, three drills side by side, and 400 channels at a bitrate scale of 0.02:

| Case | Before | After |
|---|---|---|
| Two sites down for 23 s | 5.8, 6.4, 7.6 | 3.5, 4.0, 4.5 |
| Two sites down for 45 s | 6.3, 7.8, 7.8 | 3.8, 4.1, 4.6 |
| All three down for 22 s | 1.9, 2.5, 4.7 | 1.7, 1.8, 2.1 |

The last row is under the start delay because its oldest slot ended a second into the outage. Seven of the nine runs before had late slots, and none after. A build in between had one late run in nine, at 5.4 s.

At real size the link sets the time, and nothing changed: 50 channels over 5 Gbit/s took 4.9, 4.9 and 5.0 s before, and 4.9, 5.0 and 5.1 after. A refill of 400 channels left the
worst live lag in its fault window at 373 and 378 ms, against 373 and 380.

## What went wrong

- **Bounding the repeats made gaps of kept media.** A review found it, and 300,000 seeds had not: the simulator has a few channels, so its bound never bites. A restarted store told its peers of
  the offers on its disk only by repeating them, now after 3 s, and they wait 1 s. That gave 5,052 gaps at 400 channels. It now tells them the moment that it may vote, which also closed an older race.
- **A range waited half as long for a starting site,** because its newest slot was not yet three segments late. The oldest slot now decides that.
- Our first flow let 4,096 small fetches start at once. Time in that queue counts against the supplier, so a starved store could have written off the only site with the media. It starts at 1,024, as before.
- We first measured with data in memory. Stores then stalled for a large part of a second with little to show in a profile, probably to allocate a media file, and the first build showed no gain.
- Resting each waiting run for a second, our earlier cure, covered only two of the states that a run waits in. The paces replaced it.

## What the audits then found

| Finding | Why | Fix |
|---|---|---|
| Three `start=` manifests were held for 4 s and refused, though a retry succeeded at once | While a range was undecided the packager asked the archives, and did not look at the stores' outcomes again. We infer that a region was slow to say no. | It takes whichever has the range first. The same seed then took 4.4 s, where it took 6.6. |
| With two stores restarting in turn, a gap was listed after 6.8 s | A store that had just begun to vote waited afresh for the other, which the third site had long given up on. | **Not fixed;** see below. |

For the second, `56f8ce0` had the store give up too, after 1 s of its own running time. The audit's replay then took 5.6 s, where it had taken 7.0, and 200,000 seeds were clean. But the auditor
gave the restarting site the only copies, and ran both commits side by side. 126 segments became gaps that had been media, and 48 of those had been on time. A fault may cost time and not media,
so we took it out. (Some are lost even so. In a replay of one such slot, it was media if its only store was back by 2.82 s after its end, and a gap from 2.86 s on.) Giving up only just before the slot would be late might keep those 48. They were listed at 5.0 to 5.2 s and a ballot takes about 0.4, which leaves no slack.

## A lost answer

A later review dropped a store's messages for 80 to 200 ms, just as it began to vote. Its first telling and its one answer were both lost, its peers never missed it, and its next repeat was seconds away.
3,072 segments of 18,012 became gaps, at 1,500 channels. With unbounded repeats there were none.

| Option | Gaps | Against |
|---|---|---|
| Answer every "no copy" | 0 | A store that is fetching says so of every slot, and the answers add to its load. After 45 s down, 11 drills took 5.8 to 17 s, and 8 of the build before took 5.4 to 9.1. |
| **Answer every one while both peers have nothing** | 0 | It does not cover a store that has not heard the third site. |
| Have the link report a reconnect, and tell everything again | Not built | It covers only one cause of loss, and the simulator would need connections. |

A loss of 900 ms from the same moment still gives gaps, with bounded repeats or without: the peers then miss a store that they have never seen ready, and the slots are past their deadline.

## What is left

**The table above was a good day.** Later the shared host was slower, and the very binary that had taken 3.5 and 3.8 s took 8.0 and 7.8 in the same three drills side by side, and 17 and 11 in a run that other drills overlapped.
One core for a site has no slack.

**None of this has run on separate machines,** where the problem was found. A pinned core stands in for a slow machine, but not for its network.

With every store down and the encoders running, they resend a window: 24,000 uploads, and with differing encoders a ballot and a fetch for each. That is work that must be done.
One core for a site takes 7 to 9 s, and two take 5.7. Sending several old segments in one request would help, but only our own encoder could.

`start=` playlists wait for the whole backlog. After 45 s that is 57,000 slots, and one core for a site takes 6.3 to 6.8 s.
