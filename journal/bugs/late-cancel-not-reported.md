# Nothing said that a cancelled break had aired

**Found by** the model that wrote down why [a late cancel cannot count](cue-after-its-slot-is-listed.md).

**Cause.** The board of cues passed over such a cancel, and kept no record of that.

**Fix.** It now finds each decided break that only a cancelled cue starts, and each store logs a warning with the channel, the event and the start. A store that restarts may log it again.
That it is no incident is [a bug of its own](late-cancel-is-no-incident.md).

**Tests.** `TestACancelThatComesAfterItsBreakIsListedIsLoggedOnce` and `TestACancelThatComesAfterItsBreakIsDecidedIsReported`
