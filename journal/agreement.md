# Agreement as gossip of one record

## The problem

Three stores must decide 1,200 (track, slot) pairs a second, at 400 channels, in bursts, with no leader. The starting
design is single-decree Paxos with a free ballot 0. Written the usual way that is six kinds of message (offer, no copy,
prepare, promise, accept, accepted), each with its own resend timer, and each needing a second form for ranges, because
a day's outage must not cost a message a slot.

## Options

| | For | Against |
|---|---|---|
| The six messages | Matches the textbook | Six resend rules, twice. A restarted proposer needs an incarnation in its ballots, so as not to propose twice in one. |
| A decision log with a leader | Well-kept libraries | A site loss can be a leader loss. Measured in [raft.md](raft.md). |
| One message: a site's whole record for a range of slots | Records only grow, so merging is a field-by-field maximum. Resending is one rule. A range is the same message with `To > From+1`. | About 50 bytes where an accept would take 25. |

We took the third. `agreement.Slot` holds the rules of safety in about 120 lines with no notion of time, so the model
in `test/model` searches the production code itself. `Contest` holds all the timing, and no mistake in it can give two outcomes.

The proposer's own vote is its accept message, and is synced before it leaves. So it cannot propose two values in one
ballot, even across a restart, and ballots need no incarnation. A store that forgot never votes on old slots at all.

## One gate for syncing

"Synced before it is sent or counted" could be a flag on each record. Instead every outgoing message waits in the batch
of records that was open when it was made (`store/commit.go`). No rule elsewhere mentions the disk. The price is that a
message which needs no sync, such as an answer to the freshness question, can wait for up to two, and that an outcome
is announced one sync later than it could be. Heartbeats skip the gate, or a slow disk would look like a dead peer; they
stop after a write has hung for 2 s, which is when it should.

## Where we left the starting design

- **A gap needs two sites that each gave up on the third.** In the design, one proposer judges the third site silent. A
  proposer with one bad link could then gap a slot that the other site is about to fetch.
- **No "the encoder has moved past it".** An encoder that resends after an outage sends the newest slots first, so a
  later slot proves nothing about an earlier one.
- **A site silent for 10 s is not waited for.** Otherwise every true gap during a long site loss is 3 s late.
- **"No copy" is not logged.** It binds nothing, and a restart only makes a site wait for the deadline again.
- **A site does not fetch what two others hold.** The third copy would cost a third of all bytes after each drop-out and
  each restart. It is made only when a holder has been silent for 10 s.

## The digest

XXH3-128 runs at about 140 GB/s a core against SHA-256's 1.9, which at 800 MB/s a site would be 0.4 core for each pass,
and a segment is hashed at ingest, at every read and in every region. It is not collision-resistant against an
attacker, but only authenticated encoders supply bytes, and one of those can already publish what it likes.

## A wrong guess

We assumed that each fragment's timestamp tells the time. A segment that is uploaded whole shows its first fragment
1.5 s late. That set the store's clock back, a lease granted by that clock held the next vote, and the first drill had a
median lag of 1,423 ms. Following timestamps backwards only when all of them, for over a segment, were
behind the clock gave 127 ms in the same drill. That was not the end of it: see [simulator.md](simulator.md).
