# After an encoder was replaced, one filler segment turned all later programme into gaps

**Found by** a model-run test of the fix in [long-filler-published](long-filler-published.md). The new encoder had the same init segment and gave only filler a `styp`. All ten slots after its filler were gaps.
In two smaller cases, filler after a silence cost the next encoder four slots, and filler that was sent again cost the slot after it.

**Cause.** What was known of the earlier encoder outlasted eight segments with no `styp`, and a filler's `styp` made it certain again, so that filler had no end.
A segment's length was the distance between two `styp` boxes, silence included. And only filler segments were remembered, so one that came late did not know of the `styp` after it.

**Fix.** One rule. The track remembers where its last 32 segments start, filler or not, and a fragment with no `styp` is part of the one that starts last before it.
Only programme with a `styp` since the last init segment lets filler last without limit. What was known before the same init segment allows twice the longest segment of programme, measured by frames that came,
and is dropped at the first programme that lacks a `styp` where one was due. A slot that another store passes on no longer counts as the encoder's word.

**What stays.** A new encoder that gives only filler a `styp`, and begins with filler, sends what the old one would if its segments had grown. It loses the slots up to twice the old length: one, with segments of one slot.
The other way round, an encoder that sends its init segment before filler more than twice as long as any of its programme has the rest taken for programme.

**Cost.** Not measured.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestFillerEndsWhereItsOwnEncoderWouldEndIt`, `TestFillerThatComesLateOrAgainEndsAtTheNextStyp`.
