# A match was called archived, and stores dropped it, while no lasting archive had it

**Found by** a model-run test of freeing and expiry, on real processes. A later one found the last two forms.

**How it showed.** There were four forms.

- A dead region was replaced, and 40 of a match's 56 segments were gone before the new one had recorded them.
- One damaged segment held up its span, and its nine whole neighbours were dropped.
- A booking was brought forward while a region was down.
- A short event ended within the lead of a source that ran ahead.

**Cause.** The log went by how far each region had come. That is one time for all channels. It never falls, and it passes over holes and over whatever the region does not owe.

**Fix.** A channel is archived or deleted only if [the stores' statements](../holdings.md) show that none of them keeps any of it.

**Cost.** A match with a lost segment stays active until that is salvaged.

**Test.** `TestNothingTakesAChannelFromAStoreThatMayNotFreeIt` and `TestNothingThatTheGuardsPermitLosesASegment`
