# A hold over an ended channel that had expired raised an alarm that could not be repaired

**Found by** a model-run test of holds, in three runs of three. Nothing was lost.

**How it showed.** A channel ended, and expired in every region. A hold was then put over it. `archive verify` exited 1 with broken objects, which `archive repair` could not mend.
Every packager was degraded. The live playlist answered 200, though every segment answered 410.

**Cause.** An ended channel's last index outlasts its media, and both checks took an index inside a hold as proof that its objects were kept. The playlist went by the cluster file alone,
so a longer retention brought it back too.

**Fix.** Retention marks the last index as emptied before it deletes the objects. Under a hold, a region first tries to get them back, and takes its mark off if it does. If not, any region's mark
excuses them, and is copied. For an ended channel's manifests, a packager asks the archives which spans of the last window they have all deleted.

**Wrong guesses.** Excusing every last span with no media would hide a real loss of what is held. Demanding the mark of every region that has the index failed, since a new archive copies the bare index.

**Cost.** One more empty object for each expired channel, and a few reads a second while an ended channel's manifests are asked for. Two cases remain:

- If a region that kept the last span loses it before a region that had emptied it has copied it back, the mark excuses that loss, once the span is past the keeper's retention too.
- An archive that was already in this state has no mark. Take the hold out, run `archive confirm --retention`, and put it back.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, on which the cases that were left depended.

**Test.** `TestAHoldOverAnEndedChannelThatHasExpiredFindsNothingBroken`, `TestTheLossOfAHeldLastSpanIsNotExcusedByAnEarlierExpiry`, `TestAnEndedChannelStaysGoneUnderAHoldOrARetentionThatCameTooLate`.
