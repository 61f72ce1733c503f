# `lockstep apply` removed a store whose slots only one archive had

**Found by** a model's reading of `apply`.

**How it showed.** With one of two regions down, `apply` took a replaced store out of the file, or folded a move. The region that was down could then get those slots only from the other's archive, or from
stores that remained. After a folded move that one archive was their only place.

**Cause.** [The check](store-removed-before-archived.md) went by the furthest that any archive had come, whatever its retention, and even if it had not been heard since the store started.

**Fix.** A store's status also says how much of that it could not yet free, and `apply` goes by the rest. A store of an earlier release does not say, and is judged as before.

**Cost.** While fewer than two regions archive, a running store cannot be removed.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAStoreStaysUntilItsSlotsAreArchived`.
