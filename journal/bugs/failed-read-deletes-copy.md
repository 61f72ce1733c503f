# Six seconds of failing reads made the scrub delete intact copies

**Found by** a model's review, with injected errors.

**Cause.** A failed read counted as proof of damage.

**Fix.** The copy becomes a suspect, which is freed only once a replacement is synced. See [disk-pressure](../disk-pressure.md#suspects).

**Test.** `TestFailingReadsOfMediaFreeNothing` and `TestAnUnreadableCopyStaysUntilItIsReadOrReplaced`.
