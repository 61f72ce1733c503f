# After a pause in which the feed jumped, live waits for a whole window to be encoded (open)

**Found by** a model's [second reading](../feed-on-disk.md#a-second-reading), on real processes. After two stores were down across a jump, live took 9.3 s to resume, against 2.3 s with no jump.

**Cause.** A [short window](../short-window.md) begins only once the lead track's whole window is decided. With no anchor during the pause, those slots must first be encoded from the kept input.

**Not tried.** Deciding them as skipped before they have copies.

**Test.** `TestAShortWindowStartsBeforeEncodersHaveMadeTheSlotsThatItSkips` is marked.
