# A store that was rebuilt with a stale cluster file kept that in place of the one in force

A model-run test of the fix for [spare-store-takes-old-address](spare-store-takes-old-address.md) found it. The store went back to its old folder, and
never fetched the file in force.

**Cause.** With the same plan, another `data`, and neither folder there, the store took its file for the host's own. Nothing told the two apart.

**Fix.** The file in force lists the digests of those that it has replaced. An own file among them stands only if the store has run in its folder, or cannot bind the other port.

**Wrong guesses.** Going by which file is the later one. A stale file that has just been copied to a rebuilt host is the later, and a host's own may be the earlier.

**Cost.** A stale file that has itself been edited still passes for the host's own.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
