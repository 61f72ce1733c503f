# `lockstep apply` removed a store, or folded a move, while no archive had its slots

A model found it by reading `apply`. It was not shown on real processes.

**Cause.** Only the time since the store's last vote was checked.

**Fix.** `apply` asks the store how far the archives have come, and refuses until one has its slots. A store that does not answer may still go.

**Cost.** While every archive is down, a running store cannot be removed.

**Test.** `TestAStoreIsNotRemovedBeforeAnArchiveHasItsSlots`
