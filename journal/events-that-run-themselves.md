# Events that run themselves

**Problem.** A trial as a new user found that nothing starts or ends with the camera, and that a scheduler can learn nothing without polling `status`. With 9,600 school matches, nobody is there to press a button.

## Starting with a push

A channel's first slot is part of its fingerprint, so it must be known before any node makes anything.

| Option | Why not, or why |
|---|---|
| Air gaps from `start`, and hide them in manifests | Stores vote on hours of nothing, and every reader of a recording needs a new rule. |
| A booking with no first slot | Every rule of the plan, and every node, assumes one. |
| **Park the first slot at the last moment, and move it when the push comes** | Chosen. Moving a booking's start exists, with its guards against stores that miss it. A venue that never pushes needs no rule: the booking airs a gap and ends. |

The new start is in the past. At first that was by up to 3 s, since a gateway keeps 4 s of packets, but encoders now [keep the push](bugs/push-in-an-election-loses-its-start.md) until there is a leader. The usual notice would lose the first 1 to 3 s of every match. It is safe because no node has made anything of those slots.
The guess was that stores would give such slots up before the encoders had them. They did not: in the cluster test both such events have every picture from the first, over RTMP and SRT.

## Ending after a silence

An end cannot be undone, so it must not follow from a lack of news.

| Option | Why not, or why |
|---|---|
| The leader compares the time of the last `input_down` with its clock | It is one reading of a clock, and a push that came and went while reports were lost is missed. |
| Stores count gaps | A dead encoder or gateway makes gaps too. |
| **Encoders count the time in which they know that nothing arrives** | Chosen. The count is in ticks, so a paused process adds nothing. The leader keeps no state, and needs `input_down` in the log and every encoder's count past the limit. |

Which lost gateway stops the count? Only that of the last push would end a match whose sender had reconnected to a site that is cut off, where its pictures are kept. Any gateway, for ever, would let one dead host keep every event on air.
So it is any gateway, for `wait_for_site`, which already says how long a silent site's media is waited for. The cost is that events end up to that much later after a site's loss.

## Milestones and webhooks

Milestones are not in a channel's record, since that is in its nodes' shares, and each flap of an input would reconfigure a dozen nodes. Nor are they in the history, whose readers expect changes of the plan.
Encoders' reports of inputs are not part of the load report, whose 64 KiB would hold about a thousand, and whose refusal makes a node look dead.

A request has up to 200 events. One request for each would need concurrency to keep up with a site's loss, and then order for each channel and a cursor with holes. With batches, a backlog is a queue.

**Measured,** in one run of `TestEventsOutliveTheSiteThatTakesTheirPushes` with spans of 30 segments, a silence of 10 s and the leader's site killed. Four events ended 16.3 to 18.0 s after their senders, and were recorded 39 to 50 s after that.

## Room

The trial had 40 of 50 bookings for the next day refused, since the machines had to exist already. A booking over 6 hours ahead is now accepted, and the calendar's sums for each pool are the forecast.
A flag to ask for that would have kept the old answer for old schedulers, but the default would then be the wrong one for a season's fixtures.

Accepting is not enough. Evening out moves only channels on air, so new machines would have stood idle until the overload had begun. Bookings now leave an overbooked node, by the bookings alone, since a busy moment says nothing of Friday.
Sending channels home fills a store further than a booking may, and so could have undone each such move. It now holds a booking to the limit for bookings.

An event with no end is booked for 12 hours. A period that rolled on with the clock was dropped: each later edit of the channel would have been a new claim, and could be refused.
One segment in five for a copied track's mending is a guess between a wired sender, which needs almost none, and one that skips a picture in 100, which needs nearly half.

## Found by using it

A blackout on a waiting event was refused, since it did not overlap the parked slot. One that was over before the push came would then have kept the event from starting. Blackouts now go by the earliest start.
On a cluster, two events that started in a blackout showed the slate from their first segment, one of them encrypted.

Of 16 runs of the cluster test, two at a time on busy cores, one failed: a reconnect was on air after over 8 s. Both of its ffmpegs reached the gateway 4 s after they were started, while other channels had no gap.
An SRT handshake would have timed out by then, so they probably started late. That is not proved.

## A second reading

A model that had not written this used it from the manual, with ffmpeg and a receiver of its own that checked each signature.

- **Giving a channel that had begun another UDP address crashed its encoder.** The report of inputs took each address that is read for an input, and the old one is read for a while. It now asks by address: `TestAnInputIsStillUpWhileThePlanGivesItAnotherAddress`.
- One site held both the leader and an encrypted event's gateway, and was killed. The sender came back elsewhere after 14 s, and the event, whose silence was 10 s, went on. An event that had started a second before the kill lost no picture.
- A sender that came back 12 s into a silence of 10 s aired for the 6 s to the end, and was then cut off. An end needs 5 s of notice, and so does calling it off, so deciding sooner only moves that window. The manual now says so.
- An event that lost nothing still leaves its last seconds of input in files, which `status` lists, because a piece is taken to reach a second into the gap after it. That is not changed.
