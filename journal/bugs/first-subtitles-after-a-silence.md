# The first subtitles after an outage are lost unless they come early

**Found by** a model, in reading what [an earlier fix](subtitles-given-up-too-soon.md) left, and shown in a test. It was not run on real processes.

**How it shows.** No site has had subtitles for a segment or more. They return just before their segment's pictures, which is in time for any other segment. That one is served empty, and flagged.

**Cause.** Once subtitles have stopped, each site gives up a slot's before the slot ends, so that the pictures need not wait for that gap.

**Tried.** Waiting for each slot's own pictures saved it, but held every slot without subtitles by 175 ms at the median.
A second attempt gave up as soon as the site's own encoder had completed the pictures, with no grace. That saved it too, and held such slots by 190 ms.
Subtitles are in time until the pictures end, so a gap's ballot cannot finish before then. A test allowed 100 ms, so the change was taken back.

**Fix.** Every slot gets its track's [declared wait](../subtitles-wait.md), whatever came before. Slots without subtitles are listed that much later.

**Test.** `TestEveryAcceptedSubtitleIsPublishedOrKeptAsALateCopy`
