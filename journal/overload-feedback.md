# What feeds on being behind

## The problem

Stores that lost their processors for 25 s, and then had 40% to spare, mostly never came back: the simulator's scene
"little to spare" failed in 54 of 60 seeds. We counted every message and copy in its traces, by kind and by the second.
The guess had been ballots. They were the smaller part.

| Feedback | In a failing seed | Now |
|---|---|---|
| A late edge gets no lease, so packagers ask more; a question that failed was relayed to every site | Answers went from 280 to 2,040 in 3 s | Relays go only to sites out of reach, and not from a store that is behind. An edge that trails is asked about less often. A refused lease is not renewed. |
| Packagers asked five times a second for rows that were undecided | Wants from 0 to 680 in 3 s, each answered with a window | They slow down to one a second. A store that is behind answers a channel's every 2 s. |
| Encoders probe a stalled store with init segments, and each was announced | 1,100 messages at once | Once a slot. |
| The backlog came 96 uploads at a time, and every step of a live slot queued behind them | 400 to 700 ms for each of about eight steps | The store answers 202 while its ticks are late. The encoder falls to one upload of each class, and doubles with each round. The store paces its background fetches alike. |
| Each open slot was repeated every 300 ms | More than a copy's cost, each second | Every 2 s while either end is behind. |
| Records crossed outcomes in the queues, and each was answered | Four times the outcomes | Not answered while the outcome is on its way. |
| Routes timed out in the queue, and sites shunned each other by turns | A ballot and two fetches for each slot | Stores say when they are behind. If no pair is well, a late slot goes by the plain order, and its route waits 2 s. |
| A fetch that failed was tried again every 100 ms | 14,000 fetches a second, with hundreds of channels and reads that failed | The wait grows with the time wasted, to 1 s. That cured the seed; slower repeats alone did not. |
| A late copy of a decided slot was saved, to learn what the encoder makes | Up to a third of a late slot's copies | Only on-time copies are. |

Pacing replaced the refusal of old uploads, with its delayed answer, its small share and its age limit. A segment that
has used half of its `keep` is not paced, so media still wins.

## What each gains by itself

The first three rows took the scene from 54 to 48 of 60. With everything on, an experimental build failed 2 of 80 seeds. One change off at a time:

| Off | Of 80 | Off | Of 80 |
|---|---|---|---|
| Slower repeats | 13 | Crossed outcomes | 5 |
| Paced fetches | 11 | The longer route | 5 |
| Pacing inside the window, at the encoder | 7 | Skipping late copies | 4 |
| Fewer questions of a trailing edge | 7 | One fetcher for an overdue slot; no futile renewals | 4; 3 |

Differences of one or two are noise. Without pacing of old uploads, an earlier build failed 47 of 60 against 19. Going by the
plain order came later, when sites had begun to shun a peer for all channels at once: 6 of 100 against 14.

Real processes, 50 channels, 25 s at a hundredth of a core and then 0.17 of one (they used 0.13 on average), on a
machine at a load of 40 to 65. One run each. "Before" has the relays, Wants and inits mended already; "after" lacks paced fetches and the plain order. Neither had a gap.

| | Worst lag once owed | p99 | Median | Late slots | Manifests refused |
|---|---|---|---|---|---|
| Before | 14.2 s | 10.2 s | 2.5 s | 5,759 | 103 |
| After | 6.5 s | 4.0 s | 0.8 s | 4,464 | 0 |

Both runs fail promise 5. The first slot of the pause was listed 18 s, and then 10.6 s, after the stores had room.

## What is left

[replies-and-arrears.md](replies-and-arrears.md) takes this further. **The scene then still failed:** 22 of 100 fresh seeds, from 98. Of the 100 that we had tuned on, 8 fail, so the
figures above flatter. At half that load none of 80 fails. "Returns empty-handed" failed 5 of 150 without paced fetches, and none of 650 with them.

In the traces that we read, a slot's steps wait in one queue with the
copies of a burst, so a slot takes 3 to 6 s where 6 are allowed. The cures that we see are a host that handles votes before
uploads, and telling the encoders of the two sites that do not send to wait with a late slot. Dropping their copies
instead would lose media if the sender died.

## Tried and dropped

- Fixed small windows (4 old uploads, 4 background fetches) failed 19 of 60 seeds, where pacing then failed 10 of 100. On paper they also cannot send two minutes of 2,400 tracks before `keep` runs out.
- Pacing the fetches of the live window: they go newest first, so a slot in the middle starved for 5 s.
- A route that waits 10 s: when two sites each take themselves for the receiver, the slot waits that long.
- Treating on-time slots as late ones too: 3 of 100 against 7. But a busy cluster would then route through a sick site.
- No gain: telling a store that is not live nothing, counting an owed slot as fed, sending no blank record for an owed slot, copying a pause's mark sooner, and following routes for old slots.

## One entry for a channel's slot: not built

In a profile of 400 small channels with differing encoders (one noisy run), the pure core had 19% of the stores' samples.
Waking threads had 21% and ingest with its HTTP 23%. Sharing entries and messages between tracks could win about a tenth.

## Gaps

Time won for the window as it was when the pair met, though the only holder might have been in reach for longer. It now
counts from the later of the meeting and the loss of the third site. A unit test shows a slot that this saves.
Pausing every process of a drill at once, source and judge included, for 0.9, 1.5, 3 and 6 s, gave no bad slot. The 17 gaps once
seen in a stall of the whole machine remain unexplained.

## Rules switched off

We switched off 18 rules or parts of rules, alone or in small groups, for 500 seeds each. **No verdict changed.** So a sample of that size
guards none of them, and is no reason to delete one. Three went, because another rule does their work: waits for a peer's move of at least a round
trip, the wait for a better offer inside a ballot, and the single step for old slots. A fourth, the shorter wait for a leader that is
out of reach, went and came back: one seed in 2,500 needed it. The rest
stay, as each prevents a rare gap, a stuck repair, a duel of ballots, doubled bytes or unbounded memory.

**Both aims are still missed.** Of the 59 rules, one went whole. Pacing took the place of the refusals, and the plain order and crossed outcomes
are new, which makes 60 against 38, before those that routes and moves have added since. These changes added about 40 lines net to the store, which has about 10,800 against 7,671.
