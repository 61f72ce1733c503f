# 4K or HD went out under a lesser track's key, and fixed keys changed

**Found by** a model-run test of content protection.

**Cause.** A class with no key took the nearest one below. A set that was fetched for a change stayed after the change was planned anew, and a new class brought new keys for all.

**Fix.** The record has an empty entry for a class with no key, and packagers show its tracks as gaps. Stores could not do that by voting, since other tracks are decided before the lead names the record. Stale sets are dropped, and only missing classes are asked for. Older records keep the fallback, so their bytes stay.

**Cost.** A withheld slot is a gap for good. A packager of the earlier release lists it, and answers 503.

**Test.** `TestANewClassChangesNoOtherKeyHoweverItIsPlanned`, `TestATrackWithNoKeyOfItsClassIsAGapAndTheOthersGoOn`.
