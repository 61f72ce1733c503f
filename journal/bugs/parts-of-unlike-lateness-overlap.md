# A segment whose parts come from encoders of unlike lateness has overlapping presentation times

A model-run test fed a channel of parts from three encoders, one of which presented its pictures two frames late.

**Cause.** Each part keeps its encoder's presentation times. Where a late site's part is followed by a punctual one's, they overlap by the difference.

**No fix at first.** Moving the later part would put its pictures out of step with the sound. Give every site's encoder the same lateness.

**Tried.** Showing only the later part's first pictures later, at twice the speed until they have caught up, keeps the sound in step. It was built in the packager, in two forms. Both ran on real processes
beside an unchanged packager, with three ffmpegs, while the one that was two frames late was killed in mid-segment. The unchanged packager's segment stepped back once, and theirs did not. But:

| Retimed | How it failed |
|---|---|
| The segment alone | It was no longer its parts joined, and viewers of parts kept the overlap. |
| The part and the segment | `low-latency.mpd`, where the part starts a Period, stated frame 13 for a part that began at frame 15. |
| Either | The segment's URL had other bytes than the unchanged packager gave it, as would every such segment already published. |

A sound form needs a new mark that tells later segments from published ones, and an MPD that states the retimed start. That was not built. The same overlap between two segments would stay,
since the one before may be undecided.

Ingest could make the sites alike, which was reasoned and not built. It cannot know whether a late encoder has moved its sound too. So moving that site's pictures to the grid, or to the lateness
that is on air, could put them out of step with the sound for as long as it is preferred, to mend a few frames at a takeover. Refusing a site of another lateness would turn a takeover into a gap.

**Cost.** None.

**Closed.** With parts, the delay is [part of a track's format](../declared-formats.md). A store refuses the first part that has another than the declared one, or than what is on air unless a second site has it too.
So the odd encoder is found when it starts, and not at a takeover. Two sites change the delay at a segment's start. Until it is corrected, that site covers for no other.

**Tests.** `TestPartsOfSitesThatDifferInLatenessDoNotOverlap`
