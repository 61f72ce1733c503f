# A hung media disk held uploads, fetches and SIGTERM for ever

**Found by** a model's reading of the store's code.

**Cause.** A copy waited for its sync with no limit, and a stopping store for all its workers.

**Fix.** New copies are refused while a write has taken over 5 s, so `/healthz` fails and says why. A copy gives up after 20 s, as this disk's fault. A store
that is told to stop ends with an error after as long. This was not tried on a real device that hangs.

**Cost.** A disk whose every sync takes over 20 s saves nothing.

**Test.** `TestAHungDiskHoldsNoCopyForEver` and `TestAStoreStopsThoughItsDiskHangs`.
