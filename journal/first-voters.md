# The control log inside the store

## Problem

Stores learned of a channel from different cluster files, so they worked out its first voters among themselves. Each site handed one seat along a line of stores, and every envelope
carried testimony on which files had been missed ([benches](benches.md#the-first-bench)). A channel that left the file was kept for good, and told to every refilled store, in case it was put back.
The log records both facts.

## First voters

The entry that creates a channel, or changes its fingerprint, names three stores and the edition of the plan that it made. One question is left: may a store whose disk lacks the channel take its place?
Only if it cannot have voted there and forgotten.

| Option | Against |
|---|---|
| Never after a lost disk | A store that was refilled last year would need both other sites for every new channel. |
| Compare the entry's time with that of the loss | Two hosts' clocks would decide a matter of safety. |
| The newest edition that peers show after the loss | The peer that shared the channel may be down, and the rest behind. |
| **One durable edition, from which the store remembers every channel** | Chosen. After a loss it is unknown until a member with a quorum says that the share is current. Dropping a channel raises it too. |

Peers' editions are still taken into that number, since the store's own member may be refilling too, and be a moment behind.

**A channel can be created twice.** An operator puts a start off and then back, or deletes a booking and makes it again. The fingerprint is the same, and a store that skipped the middle plan still has the earlier chain.
Reusing the first edition would leave the stores that forgot it with no seats. Putting the edition into the messages' fingerprint would split the stores for good after a fork.
So a first voter set's number is its edition times 65,536. The later creation is then simply a later voter set, and spreads as any does. That costs two to six bytes in each vote.

**Revisions repeat after a recovery** that has lost some. Stores rank slates and ladders by edition, and would have preferred the lost plan, and taken no seat on the next channels. So editions jump by 2³² with each generation.

**A channel that is older than the log** gives nobody a seat. The stores have its voter sets on disk, and admit one that does not. Seats that `01d3ce3` was still handing on are [settled by the import](bugs/upgrade-leaves-first-voters-unsettled.md).

## Leaving a share

A store drops a channel once its share is current, lacks the channel, and is newer than the last that had it. The next checkpoint leaves it out. Ledger files are shared between channels, so each channel has the number of its first,
and a channel that moves back takes nothing from older ones.

Going only by the archives' reports would keep for good whatever ended while the store was down. Going only by the log would lose three kinds of copy: those of an outgoing voter beyond its planned tenure,
those in a hole that the archives have reported, and those of a channel that a recovery has lost. A store that has any of these keeps the channel. Nothing frees it later but the channel's return to the share.

## What the simulator found

The simulator has the log as nodes see it: a series of plans, with outages, old and borrowed shares, and recoveries. Its clusters are structs and not files, so it does not run `control/draft`.

| Finding | Fix |
|---|---|
| A recovery that lost a planned track halted the channel at every store that had heard of it, in 6 of that scene's first 20 seeds | A store keeps such a track as one that never starts. Deleting it was tried first, and needed every part of the store to shrink its lists. |
| After a recovery lost a move, the store that had voted meanwhile never freed its copies, since no packager reported to it. One seed of a sweep. | Such a store asks its peers, as one that never voted does. |
| In moving this code to `store/membership`, one promise was no longer saved at once | Found by 3 of 450 seeds, whose digests changed. |

On `89674bb`, 41,750 fresh seeds, about one in seven with parts or subtitles, had no loss, wrong answer or avoidable gap. 100 were late while `recover` held slots. Two were late with heavily loaded stores, and were not traced:
8500005685 and 8500005962. 400 seeds of a rolling upgrade, which now ends with the import, all passed.

Taking the testimony out of the header made some of `01d3ce3`'s envelopes unreadable. Only the upgrade test with real processes saw that, and the header now has a unit test for it.

## A change to one channel

Stores and packagers configured every channel anew at each plan. A store then saved them all, and a packager threw away every rendered manifest. Both now leave a channel alone if it, the nodes and the settings are equal to what they were.

At a store with 1,000 channels, a change to one writes 132 bytes in place of 132,000, and holds the lock for 1.1 to 1.4 ms in place of 6.0 to 7.2 (`BenchmarkChangeOfOneChannel`, three runs each, on a busy machine).
What remains is the comparison, at about a microsecond for each channel. Records' revisions would be quicker to compare, but the simulator's plans have none, so it would never have taken this path.

## Cues and takedowns

An operator's cues are in the channel's record, and each store hears them again twice a second until no undecided slot can show them. A break is therefore listed though every store was down for all of it.

A takedown must not reach into a live window, which stands still while publishing pauses. Having packagers put it off would have told the operator "done" of something still on air. So the member asks for proof:
the catalog's reach, which needs no store, or else one store's word on how far it has decided.

## The version gate

It used to open by itself, a group at a time, once stores had heard that their peers, packagers and proxies were ready. No store hears from the whole cluster, so an idle proxy of another group could be shut out.
The import already waits for every store and packager, and an older node cannot follow the log anyway. So a plan from the log opens the gate, and the negotiation is deleted. There is one point of no return in place of two.
A later version will need an entry of its own; nodes still say what they read.

## What is left

- While no member answers, a node [takes a later share from its peers](bugs/old-share-kept-without-a-quorum.md), but not across a recovery of the log.
- A channel on air that a recovery of the log has lost keeps its copies on the stores until it is [created again](bugs/lost-channel-cannot-come-back.md).
- A member's memory [did not return](bugs/member-keeps-its-compressors.md) after 300 short matches, which is fixed.
