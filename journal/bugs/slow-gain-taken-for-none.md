# A backlog of subtitles at under 1.4 times real time was given up

**Found by** a model, in reading what [an earlier fix](trailing-subtitles-hold-pictures.md) left, and shown in a test. It was not run on real processes.

**Cause.** Subtitles counted as a backlog only if they had gained half a segment on real time within the last three quarters of one.

**Fix.** A gain of a sixteenth of a segment on the least lag so far counts. A sender that adds a whole slot now and then has as long for its next gain as it took for the last, up to four segments.

A backlog that shows no gain at first is [a bug of its own](slow-subtitle-backlog-given-up.md).

**Cost.** It caused [a bug of lateness](jittery-subtitles-hold-pictures.md).

**Test.** `TestEveryAcceptedSubtitleIsPublishedOrKeptAsALateCopy`

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
