# A cue that was sent during a short drop-out of the primary was lost, though the backup aired then

**Found by** a model-run test of feeds. Both inputs carried the same cues, and the primary dropped out for 0.4 s at every site. The backup filled that segment, with no switch.
A break that started then was not marked, and one with no duration that ended then stayed open.

**Cause.** Cues counted by the active input, and in filled slots only [just before a switch](cue-in-a-filled-segment.md).

**Fix.** A cue counts as the active input's if it was sent within a second of a slot that is decided with its own input, and the active input has not said the same. That covers returns, moves and cancels, and cues that are due after the fill.
Outcomes already name the input, so nothing new is saved. A store proposes a slot's breaks by the input of the copy that it proposes.

**Wrong guesses.** Judging the inputs by their last break, or by most: chance matches then let a wrong break through in 1 story of 60. And going by the slot in which the cue is due. Most cues are sent seconds ahead, so the primary is back by then.

**Cost.** A backup with breaks of its own could start one over the primary's pictures. So it does not stand in if any recent break was announced by only one input. At first, two inputs with no break in the past hour were taken to agree, which was [a bug](backups-own-break-airs.md).

**Tests.** `TestBreaksThatBothInputsCarryAreThoseOfANaiveModelThroughDropOuts`, `TestTheBackupsCueDoesNotCountInASlotThatItOnlyFills` and `TestOnlyThePrimarysCuesCountInASegmentThatTheBackupFillsWithNoSwitch` fail without the fix.
`TestABackupWithBreaksOfItsOwnDoesNotSpeakForThePrimary` guards the other side.

**Since replaced.** [Only the active input's cues count](../one-input-at-a-time.md) now. Those tests assert that.
