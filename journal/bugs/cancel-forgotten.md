# A long ad break was listed after its cancel, by stores that had forgotten or missed that

**Found by** a model that read the code. The tests show both ways.

**How it showed.** A break of a minute was cancelled in time. Then all stores restarted, and a stalled encoder resent the cue. Or a store that had heard the cue and missed the cancel came back.
Either way the rest of the break was listed.

**Cause.** A cancelled break is in no outcome, so only the cancel speaks against its cue. Stores kept that in memory alone, and stopped repeating it once the break's start had passed.

**Fix.** A store saves the signals that it hears, in a record that earlier releases skip. And it answers a peer's signals with any later ones that those lack.

A saved cue that [was due long ago](saved-cue-dropped-at-restart.md) starts no break until it is heard again. Otherwise a store that was down for the cancel would bring the break back, when its peers had long dropped both.

**Cost.** A write of a channel's signals, 64 at most, for each new one.

**Tests.** `TestACancelOutlivesARestartOfEveryStore`, `TestAStoreThatMissedTheCancelOfALongBreakIsToldOfIt` and `TestAStoreThatWasDownForHoursDoesNotBringBackACancelledBreak`.
