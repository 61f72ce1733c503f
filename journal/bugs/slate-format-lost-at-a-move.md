# After a move or a pause, a slate was in a format that its track no longer had

**Found by** a model-run test of viewers, as a lead. Tests of three stores confirmed both cases; neither was run on real processes.

**Cause.** The store that proposes a gap [names its slate's format](slate-keeps-first-format.md), from the outcomes that it has. A new store has none from before its seat, so it named none,
and the slate was like the track's first media. After a pause, live slots are decided before the backlog, so a change of format in the backlog was missed.

**Fix.** Stores give each other their [presentation records](../declared-formats.md), so a new store knows the formats from before its membership. If the last media before a slate is
still undecided, the gap names the format of its copies, own and offered, provided that they are alike. An init segment that no copy names does not count.

**Left.** Live does not wait for a backlog. So if the only site that saw a change is away, the gaps that are decided meanwhile have the format before it, which is [a limit](slate-before-its-format-is-known.md).
A change that comes late in a long backlog [was missed too](slate-misses-change-late-in-backlog.md).
If the copies are lost before they cross, the slates that were decided meanwhile keep their format, and later ones follow the published media again.

**Tests.** `TestAGapAfterAMoveNamesTheFormatOfTheMediaBeforeIt`, `TestAGapNamesItsFormatAfterAllStoresAreReplaced`, `TestAGapAfterAPauseNamesTheFormatThatIsDeclaredForTheBacklog`,
`TestAGapAfterAPauseNamesTheFormatOfTheBacklog`, `TestAnUndecidedCopyDoesNotSetASlateAgainstBetterEvidence`
