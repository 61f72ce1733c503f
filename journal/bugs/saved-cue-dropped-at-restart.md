# A cue that every store had confirmed was dropped when they restarted together

**Found by** a model-run test of outside encoders, which sent a cue once, 16 s ahead.

**Cause.** Stores [saved it](cancel-forgotten.md), but let no saved cue start a break until it was heard again, in case they had missed its cancel. With every store restarted, nobody said it again.

**Fix.** Peers keep a cancel for an hour after its splice was due, and tell it to any store that speaks of the cue. So a saved cue counts again unless it was due over half an hour ago.

**Cost.** None known. A store that restarts is now as one that was cut off.

**Tests.** `TestASavedCueOutlivesARestartOfEveryStore` fails without the fix. It replaces a test that demanded the loss. What that one guarded is now in
`TestAStoreThatWasDownForTheCancelOfALongBreakDoesNotBringItBack` and `TestAStoreThatWasDownForHoursDoesNotBringBackACancelledBreak`. The tester's script passes on real processes.
