# Trailing pictures are published without their break if no peer knew that they were owed

**Found by** a model, in [the fix for a restart](trailing-cue-lost-in-a-restart.md). The runs that showed it on real processes were of the part that is fixed.

**How it shows.** One site alone has pictures, which trail the sound and carry the cues. It is out of reach from before it is owed a slot's pictures until after that slot's sound is decided,
or its peers restart while it is away. It is back in time to deliver them. A short break in that slot is not listed, and a cancel comes too late.

**Cause.** The other two know of nothing to wait for, and a decided break never changes.

**Fix.** A site's [status](../one-gap-rule.md) says that it is bringing a track, and that holds for two segments after it was last heard. A peer that has no status of it, as after a restart, takes it to be bringing them all.

A cue from a site that was away for longer comes too late for its slot. Its break is listed from the next undecided slot, with its exact start, and the packagers report a `cue` incident.
A break that is over by then is listed too, once the pictures that brought it are published. No cancel can be trailing any more at that point.

**Not chosen.** Keeping the sound back for any site that cannot be heard. [An attempt of that kind](trailing-cue-outvoted.md) left the sound unsaved until the deadline when no site had pictures.
Nor is every break listed that is over when its cue comes, since [its cancel may be just behind](cancelled-break-listed-late.md).

**What stays.** A cancel from such a site cannot undo a break that is decided, which is [a limit](cue-after-its-slot-is-listed.md).

**Tests.** `TestABreakInTrailingPicturesIsListedThoughNoPeerKnewThatTheyWerePending`, `TestAShortBreakThatComesTooLateWithPublishedPicturesIsListedOnceInTheNextSlot` and `TestABreakThatIsMarkedAfterItsStartIsOneIncident`.
