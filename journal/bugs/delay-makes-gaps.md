# Slow syncs, or outside encoders that stalled, made gaps of segments that every site sent whole

**Found by** a model-run test of overload. Syncs that hung for 7 s left 51 to 80 gaps on 40 channels. Encoders that were stopped for 10 s, with their connections open, lost three slots on every track.

**Causes.** A store judges an outside encoder by its uploads, and took each of these for a lost slot:

1. A track's deadline ran on while the store withheld the answer that the encoder was waiting for.
2. Only a connection that carried progress reports counted as open, so a stalled encoder was a dead one.
3. Two sites with no encoder gave up on the third's stalled one, as a healthy pair does. That held for Lockstep's own encoder too: 25 gaps in a simulated pause of 14 s.

**Fix.**

1. Time in which a request waits for the store is taken off its track's clock. After a long wait, or a refusal for slow syncs, the track owes every recent slot, since retries come in any order.
2. An encoder that has sent no frame for 1.25 segments, and has not hung up, is stalled. It then has the waits of Lockstep's own. A store that forwards uploads keeps a connection for each of the encoder's, and closes it with that one.
3. A site's status tells a stalled encoder from a dead one. While neither of the others is on time, they wait for it, and for 3.5 s after it is back.

**What failed.**

- Calling every encoder late for 3.5 s after a silence included those that had restarted. A hung encoder then held up live for longer.
- Ending that state once nothing overdue was pending made gaps: an encoder that comes out of a pause is still reading its input.
- Waiting for any third site whose uploads were late, stalled or not, kept open slots that two tests want given up.
- Counting only the time of the wait left gaps in 3 of 300 seeds, whose encoders timed out and retried newest first.

With one fed site, [slow syncs](slow-syncs-at-the-only-fed-site.md) and [a pause under slewing clocks](slewing-clocks-make-gaps.md) needed fixes of their own.

**Cost.** An outside encoder that loses its input and keeps its connections open looks stalled. If that happens at every site, playlists pause for up to three minutes, where they listed gaps or the slate within three segments.

Forwarding takes a TLS handshake for each of an encoder's connections.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestDelayAloneMakesNoGap`, `TestAwaitedEncodersHoldLiveUpOnlyWhileNoneIsOnTime`, `TestATrackIsNotOverdueWhileItWaitsForItsAnswer`, `TestATrackThatIsTurnedAwayIsNotOverdue` and `TestEveryTrackHasTimeToResumeAfterAStall`.
