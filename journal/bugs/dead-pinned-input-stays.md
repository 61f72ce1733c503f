# A pinned input stays on air when it dies (a limit)

**Found by** a model's reading of the manual's limits.

**How it shows.** Viewers get gaps, though the other input arrives whole.

**Why no fix can exist.** Take two runs with the same plan and the same bytes on both inputs. In one, the operator has pinned the backup because the primary carries something that must not air. In the other, either would do.
No node can tell them apart, and a failover is wrong in the first. For the second there is `use: auto`.

`lockstep status` says that the pinned input reaches no site while the other does.

**A second reading,** by a model that did not write the argument, found that it holds, given what a pin means. The released manual promises that a dead pinned input stays and is not filled, so operators may rely on it to keep a programme off air.

**Tests.** `TestAPinThatKeepsAWorkingInputOffAirIsNamed` and `TestTheBackupFillsWhatThePrimaryLosesUnlessThatIsPinned`
