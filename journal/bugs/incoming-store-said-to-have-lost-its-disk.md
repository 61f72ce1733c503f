# `status` said that a healthy incoming store had lost its disk

**Found by** a model-run test on real processes, which stopped a group's stores while a channel was moving away from them.

**How it showed.** The channel paused, as it must. `status` said that two of the new stores had lost their disks, and advised `recover`. The remedy was to start the old stores.

**Cause.** A store had one flag for all that `recover` can act on, and `status` took it for a lost disk.

**Fix.** A store that has lost nothing also names the absent voters from which it is taking over. `status` advises starting those, and `recover` only if they are gone for good.

**Cost.** One more field in a store's status.

**Tests.** `TestAnIncomingStoreNamesTheAbsentStoresThatMustHandOver` and `TestEachTroubleIsNamed`
