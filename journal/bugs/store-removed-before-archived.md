# `lockstep apply` removed a store, or folded a move, while no archive had its slots

A model found it by reading `apply`. It was not shown on real processes.

**Cause.** Only the time since the store's last vote was checked.

**Fix.** `apply` asks the store how far the archives have come, and refuses until one has its slots. A store that did not answer could still go, until it was taken to have whatever the other stores still owe the archives.
Stores have [a check of their own](file-drops-unarchived-slots.md), but it does not replace this one: a file comes into force by the word of a channel's present voters,
so the refusal of a group that the channel has left does not stop it.

**Cost.** While every archive is down, a running store cannot be removed.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAStoreStaysUntilItsSlotsAreArchived`.
