# A slot's sound and pictures could be from different inputs

**Found by** reading, and reproduced with three stores on a fake clock.

**How it shows.** One site has the primary's pictures for a slot, and no sound. The other two have lost the primary, and fill both tracks from the backup.
The primary's pictures are published with the backup's sound. The reverse happens too. If both inputs carry one programme, the sound is off by the difference between their delays.
The filled track is reported as an incident. A pinned channel fills nothing, so it gets a gap instead.

**Cause.** An encoder fills only slots of which its active input has made no track, so one site's copies never mix. But the stores decide each track by itself,
and in each the active input's copy ranks first.

**Fix.** A copy's input and its anchor's offset are decided with its bytes, and a row is published with the tracks of only one of those. The others are gaps.
Clips hold late copies to the same rule. [provenance.md](../provenance.md) has the options and the cost.

**Tests.** `TestASlotsTracksAreFromOneInput`, `TestTracksStayInStepWhenThePrimaryHasOnlySome` and `TestAClipUsesOnlyLateCopiesThatGoWithTheRestOfTheirSlot`.
The simulator judges every row that reaches a packager.
