# Silent encoders: one key, and no inference from connections

## The problem

A store judged a silent encoder by its connections. An open one meant "stalled, so wait 3 minutes", and a closed one "dead, so list gaps". Neither follows.
A firewall closes the connections of an encoder that has everything, and an encoder with no input keeps its own open. Each wrong guess had gained a patch:
UDP probes, a record on disk of who was cut off, `silence=` in addresses, a connection for each forwarded one, and a count of how long another site had been on time.
Seven bugs were still open, and by default a silent source paused live for 3 minutes, against promise 5.

[Two runs that no node can tell apart](bugs/closed-cut-taken-for-death.md) need different answers, so no rule can be right for both. The missing fact is which answer the broadcaster wants.

## The decision

A channel has one key, `wait_for_encoder`. A killed, paused, cut-off or disconnected encoder is just silent.

- **By default,** its slots are gaps at their deadline, and what it sends later is kept as late copies.
- **With the key,** each slot that no site has waits that long, counted while the store runs.
- **Two silences count against nobody,** since the store knows their cause. One is the store's own doing: it was down, paused or overloaded, or kept an upload waiting. The other is a break of under two segments in a backlog that Lockstep's encoder has just reported.

`trails` moved to the channel too. Stores ignore both old queries, so no encoder is refused at the upgrade.

## Options

| Option | Why not |
|---|---|
| `wait` or `gap`, with `wait` lasting for the encoder's `keep` | Outside encoders have no `keep`, and Lockstep's now keeps a day on disk. A `keep` above `wait_for_site` also made gaps of a stall. A duration needs neither. |
| Refuse a wait above `wait_for_site` | It ties every booking to a setting of the cluster. The channel's slots wait for a site for the longer of the two instead. |
| Wait by default | It breaks promise 5 for every silent source, and late copies mean that gaps lose no media. |
| Require the key for outside encoders | Every stored plan and script would need it. |
| Wait for a reported backlog however long the silence | Every report has a slot pending, so that is the old 3-minute pause again. Slots behind the live window do wait, for `wait_for_site`. |

## What failed

- At first the adapter never called an encoder stalled by default. `TestDelayAloneMakesNoGap` then lost slots with one fed site: 5 of 155 after the stores had been paused under slewing clocks, and 5 of 405 after a minute of slow syncs.
  The old code had covered the store's own delays only because the connection stayed open. The adapter now notes that it has kept the encoder waiting.
- Counting any request that was waiting for its answer took an ending encoder's last frames for a stall. Only a long wait counts.
- Giving every short copy the longer wait for more of a backlog kept a stopped encoder's slots open. Only a channel that waits does so.

## Costs

- All encoders that are stopped for over 1.5 segments now leave gaps for viewers, where an open connection used to spare them. A host that is short of processors can do that.
- With the key, an encoder that has only restarted is taken for one that may have kept something, so a hung one at another site holds live up for 3.5 s longer than before.
- `--can-stop` learns of an encoder's end from its next run's name or two missed reports, and so up to 400 ms later than from its connection. At first that let it approve three sites' encoders within one slot, which the upgrade test showed as gaps. It now answers only after that time, and also sees the end of an encoder that names no run.

## Deleted

`silence=`; the probes; the record of cut-off encoders, whose kind, 31, is skipped when read; the watching of connections' ends in `transport/mtls`; a connection for each forwarded one; the wait for `keep`; and the count of relief.
Of the waits, the probes' three, `keep` as a store's wait, and the 3 minutes for an open connection are gone. The last figure stays as `LongestLag`, for a lagging encoder of the right programme, and as the backlog that the adapter allows after a stall.
Outside tests, that is 704 lines fewer and 370 more. A channel gains one wait, which is off by default.

## Measured

| Run | Before | After |
|---|---|---|
| 6,000 fresh seeds, from 9100000000 | 2 violations | 2, in the same seeds. Both are late, and untraced: 9100002086 and 9100002254. The later build had other fixes too. |
| 700 seeds from 9200000000, in which every channel waits | | None |
| `TestDelayAloneMakesNoGap` on 300 seeds, and `TestEveryKindOfSilenceGivesTheSameManifests` on 100 | | Passed |
| Outside encoders of five channels, all stopped for 10 s, on real processes | No gap, by [its fix](bugs/delay-makes-gaps.md) | Three slots are gaps by default, and none with the key |
| The audit's episodes that starve or cut off encoders | | No finding. Gaps were listed within 4.7 s. |

## Tests that changed

- Tests of silent but connected encoders now choose to wait, and demand what they did. So does the simulator's check of what a cut-off encoder keeps.
- `TestAHungEncoderHoldsLiveUpForNoLongerThanAWindow` allows 3.5 s more, for the cost above.
- `TestATrackIsNotOverdueWhileItWaitsForItsAnswer` now has the encoder's other track owed too, as it was on an open connection.
- The simulator and the judge owe promise 5 on a waiting channel only while encoders are at work. On any other, the judge and the audit now allow a gap while all are held up, and the audit no longer allows lateness.

## A second reading

A model that wrote none of the change did this. It found one loss, now fixed: [a stream that stalled within a slot](bugs/stalled-stream-loses-its-slot.md).

**Late encoders after a power cut are a true bound.** Until an encoder speaks, one that is dead and one that starts 7 s after its store look the same. The first needs gaps within 5 s, and the second needs none.
The stores' downtime is not counted, since each slot has 3.5 s from their start. That is more than the deadline of a 2 s segment. For longer ones it is less, and the 5 s win.
A reported backlog is waited for while reports come. Two segments with no word cannot be told from a death, and by then the slot has used up promise 5.
After a pause of over a window, a short window could still spare the older slots. That is not built.

| On real processes, on a busy host | Result |
|---|---|
| Stores down for 16 s, and encoders start 7 s after them | 7 spooled slots were gaps, and a clip had every frame. With the key, none was a gap. |
| The key set, and taken out, during a silence | Live paused at the next slot, and was back on time within 2 s. Clips were whole. |
| An upgrade from `c35a30af`, under ffmpeg with `silence=kept` | No gap. The key was refused until the gate opened. |
| A silent source, and paused encoders, with parts and encryption | Gaps within 3.4 s. The clip of the pause was whole. |
| 20 channels: stores starved, or paused with their encoders | No gap |
| The same, with encoders that run for 50 ms in every 3.5 s | One slot was a gap, and the rest of the 14 s was published. The clip was whole. |

**The judges had become looser than the rule needs.**

- On a channel that waits, the judge excused any lateness and any failed read for as long as encoders were silent. It now allows only the wait, and no failed read. It also blamed gaps that had waited their time.
- The audit took a starved encoder for a restarted one, and so excused gaps of two slots after it was back. It now owes every slot that ends after that. Seven episodes passed.
- With no excuse at all, the episode `uploads-unanswered` had 9 gaps in five runs. Its encoders get no answer for up to 12 s, which is a cut, so it keeps its excuse.

The audit does not check late copies, so it no longer sees whether a starved encoder's media is kept. `TestGapsThatTimeWonAreWholeInClips` does.
The hung encoder's 3.5 s leave it within a window. The audit's wait after a drop-out, and the other changed tests, are as strict as the rule allows.
