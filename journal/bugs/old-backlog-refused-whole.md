# An old backlog that began with published media was refused whole

**Found by** a model tester. With parts, the first segment of a backlog usually has one that was published.

**Cause.** A slot that is past `retention` and `max_source_skew`, and is no gap, ended the request with 400. So did one just before an archived channel's start.

**Fix.** Such a slot is passed over, and the request is refused only if all its slots were so. Timestamps that the channel could never have had are still refused at once.

**Cost.** One long request from an encoder whose clock is far behind is no longer ended at its first slot. Each slot is still counted and logged as refused.

**Test.** `TestAnOldBacklogMayBeginWithWhatWasPublished`
