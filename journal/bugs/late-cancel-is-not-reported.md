# Nothing reports a cancel that comes after its break is decided (open)

**Found by** a model's second reading of [a limit's argument](cue-after-its-slot-is-listed.md), and shown in a test of three stores.

**How it shows.** A head end cancels a break in time, but the stores hear that only after deciding its slot. The break airs, which cannot be helped, and the operator is not told that it should not have.

**Cause.** `cue.Board` plays signals over the decided breaks, and does not notice a cancel that names one of them. Packagers report late cues from outcomes, and a cancel is in none.

**Not tried.** A store could log it, and list it in its status.

**Test.** `TestACancelThatComesAfterItsBreakIsDecidedIsReported` is marked. The decided break must not change.
