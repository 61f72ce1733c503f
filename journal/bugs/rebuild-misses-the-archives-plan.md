# A rebuild from one archive lost all channels but one group's

**Found by** a model, on real processes. It emptied every store and packager, kept one archive, and ran `recover` where that archive's folder was not mounted.

**How it showed.** `recover` said that no archive had a plan, and succeeded. `status` was well, and three of four channels answered 404.
From an archive of `01d3ce3` every channel came back, but the other region listed a range that had been taken down.

**Cause.** A packager did not listen until it had a plan, so its archive's image was out of reach. `recover` then took the missing folder on its own host for an archive with no image,
and went by the archive's `cluster.yaml`, which had one packager's share. It did not read the archives' marks of takedowns.

**Fix.** A packager with no plan serves those parts of its archive to admins. A place with no image and no claim counts as unread, and the operator's file is used only once some archive
has been read or all are given up. The marks are joined to the plan. `cluster.yaml` is an export of the image.

**Tests.** `TestARecoveryOnAnotherHostGetsTheImageThroughAPackagerWithNoPlan` and `TestAnArchivesClusterFileIsAnExportOfThePlan`.
