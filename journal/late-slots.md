# Late slots beside a site that is neither well nor gone

## The problem

The [third large sweep](simulator.md#the-third-large-sweep) left runs that were late and nothing else. Most were too rare to measure a fix by, so we traced
them, wrote a scene for each guess, and kept the scenes that failed. Two did not fail in 400 seeds each and were dropped: one site falling sick as another
recovers, and the only holder's links coming and going.

## Causes

| What was seen | Why | Fix |
|---|---|---|
| Stores come back, and one is sick | Only slots that are on time shun a site. Each late one found the sick site out for itself, in 2 to 3 s, and a short window needs three in a row: the skips, the first edge and the next. | The missing fact: how the last fetch from a peer ended, for any channel. A site whose last one failed is *barren*. Late slots route round it, lead without it and prefer other copies. That alone gives no copy up. |
| The same | A store put off its own encoder's copy for 4 s, since the sick site was to send it. | The choice of a sender knows of a barren site too. |
| The sick site alone has a crowd of live slots | Each had to fail a fetch of its own before it was given up, and waited its turn behind others that were failing. Lag grew with the crowd. | A second in line, in which nothing came from that site, counts as a failed attempt. One failure is not enough: a single bad copy would cost all that wait. |
| Stores restart in quick turns | Having promised, a site waited for the slot to stand still for over a second, though the leader had died. The stores lived for 3.5 s each, so a slot could miss every pair. | The next in line takes over as the leader drops out. Only a leader that it was in touch with counts, or two sites with a bad link would duel through the third. |
| A site recovers, and a fetch that it failed is not tried again for 4 s | The retry waited for the records to stand still, and useless ballots kept them moving. | An overdue live slot does not wait. Deleting the wait for all slots also worked, but tried a failed site sooner than a test allows. |
| A pair meets, and a third store starts and dies | Its going moved the start of the window forward, as if it had been there. The first edge then needed slots that waited for it. | Its absence runs from when it could last vote. |

**A sweep under load also found an avoidable gap.** A store that had yet to take its seat lent the only copy, and no voter had seen that copy's init segment. They asked
only each other for it, so every fetch counted as failed. The slot stayed open, or became a gap. A store now asks the lender too.

## Measured

| Scene | Before | After |
|---|---|---|
| A new store has the only copies, and their init segment | 39 of 60 failed | 0 of 60 |
| Stores come back, and one is sick | 37 of 400 | 5 with barren sites and the rules on ballots and retries; 2 with the choice of a sender |
| The same with parts | 12 of 300 with only barren sites and those rules | 2 of 300 fresh seeds, with the choice of a sender and the turn in line |
| A pair meets, and the third store looks in, with parts | 2 of 800 | 1 of 1,500 |
| Stores restart in quick turns | 2 traced at `837bcc1`, but 0 of 3,000 just before the change | 0 of 3,000 with parts |

The last two rows are too few to show a gain. Those fixes rest on the traces.

**One try was taken out.** The lead track's slots after a short window's first edge do nothing until the skips are decided. We let them offer and fetch, and held only their votes.
The sick scene with parts went from 12 of 300 to 13, and live came back after a long pause in 3.7 to 4.8 s against 3.6 to 4.7.

## Understood, and not cured

| Kind | Why | Why it stays |
|---|---|---|
| A gap is late under load, while the only holder is out of reach (7760000485 at `837bcc1`) | One late tick makes a store behind for 500 ms, and a pair that is behind gives no slot up. A holder that comes back for a moment then gets its second again. | That rule keeps media when every store is starved. Telling a hiccup from overload would trade lateness for gaps. |
| A sick site delivers, but takes 900 ms for each fetch | It is never barren for long, and late slots go on preferring its copies. | Not tried. Passing over a site for being slow needs measuring on full links, where all are. |
| Every site moves while the source jumps (1001400258969) | A store whose encoder has gone to its successor hears no more of the source's time. After a jump forward it never thinks the slot due. | It needs the time to be passed on by a peer, and one site must not be able to set another's clock. |
| The source goes back just after skips (1001102301383) | A slot among the skipped ones is undecided and no longer due, so the first edge waits until the source passes it again. | Deciding it early is a gap where media is about to come. |
| The slots before the first edge are gaps, and the third site outlived them | They take their deadline and a second, and the first edge two more rounds: 5.1 s. | Not tried: `ResumeWait` leaves that second out. |
