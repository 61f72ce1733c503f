# `lockstep check` failed sound clusters, and passed one whose packagers had all died

A model that followed the manual ran it before the first channel's start, and ended a match while it watched. The third case was
seen once by another.

**Cause.** It took no listed slot for a fault and 404s for refusals, read the plan only at its start, and excused each silent
packager alone.

**Fix.** Before any channel has started it passes if every node answers. It judges by the starts and ends in force when the watch
ends, and follows a playlist until `EXT-X-ENDLIST`. A time in which no packager answers fails it, unless `--faults` declares that.

**Cost.** None.

**Test.** `TestAClusterWhoseChannelsHaveNotStartedIsSoundIfEveryNodeAnswers`, `TestAChannelThatHasNotStartedRefusesNobody`,
`TestAChannelThatIsEndedDuringTheWatchOwesNoLaterSlot`, `TestAWatchFailsIfEveryPackagerFallsSilentUnexplained`
