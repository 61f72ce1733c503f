# After a move or a pause, a slate was in a format that its track no longer had

**Found by** a model-run test of viewers, as a lead. Tests of three stores confirmed both cases; neither was run on real processes.

**Cause.** The store that proposes a gap [names its slate's format](slate-keeps-first-format.md), from the outcomes that it has. A new store has none from before its seat, so it named none,
and the slate was like the track's first media. After a pause, live slots are decided before the backlog, so a change of format in the backlog was missed.

**Fix.** Each record that a store tells its peers says what format it would name, in marks that the message already had. A store that knows none takes a peer's. A store also looks at
the undecided copies, its own and those offered, that follow its last outcome with a format.

**Left.** Live does not wait for a backlog. So if the only site that saw a change is away, the gaps that are decided meanwhile have the format before it.

**Cost.** A byte or two in each such record, on channels of outside encoders that have a slate.

**Tests.** `TestAGapAfterAMoveNamesTheFormatOfTheMediaBeforeIt`, `TestAGapNamesItsFormatAfterAllStoresAreReplaced`, `TestAGapAfterAPauseNamesTheFormatThatIsDeclaredForTheBacklog`
