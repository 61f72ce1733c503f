# One packager's damaged or left-over folder made healthy stores disown their votes

Model-run tests of the core and of the operator's tools found it. One flipped bit, or a folder from a trial with the same names, stopped every region
until `recover`.

**Cause.** A store forgets on one witness's stamp, and the packager's file of stamps had no checksum and named no cluster.

**Fix.** The file ends with a SHA-256 of the stamps and the cluster's id, and counts as none if that fails. A trial may have had the same credentials,
so every start on one disk also shares 24 bits of its boot id, and a store that is running ignores a packager's stamp from another disk.

**Wrong guesses.** Believing a packager only if a peer agrees. A store can decide a slot and tell only a packager before its disk is rolled back.

**Cost.** The first release's file is ignored, so a packager is no witness until it has heard the stores again. Stores that are just starting are [a limit](left-over-folder-stops-starting-stores.md).

**Test.** `TestStampsCountOnlyIfIntactAndThisClusters`, `TestARunningStoreForgetsOnlyOnAPackagersWordAboutItsOwnDisk`
