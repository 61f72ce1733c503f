# A booking kept the source's time through a change of epoch or of encoder

**Found by** a model-run test of changes before a start. After a trial and a corrected `epoch`, all 300 slots of a match were gaps 16 s into it.
A test channel that was made `external`, with a source 10 s late, opened with 25 gaps.

**Cause.** Ingest kept a channel's clock across every change of plan. The first counted from the old epoch. The second still deferred to the test encoder's last progress report.

**Fix.** It starts afresh when the epoch, the length of a slot or the kind of encoder changes.

**Cost.** None.

**Test.** `TestTheSourcesTimeOutlastsOnlyChangesThatKeepItsMeaning`.
