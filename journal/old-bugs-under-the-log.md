# The cluster file's bugs, under the control log

Editions, founders and the takedowns' gossip are deleted, and most of their tests with them. The faults that showed their bugs can still happen. A model sorted those 51 bugs by fault,
from their titles and some of their causes, and looked for a test that brings each fault about under the log. Scenes and faults in quotes are the simulator's.

| Fault | Bugs | Tried by |
|---|---|---|
| Two operators, or two applies in a row | [apply-says-taken-back](bugs/apply-says-taken-back.md), [apply-undoes-anothers-change](bugs/apply-undoes-anothers-change.md), [changed-file-stays-pending](bugs/changed-file-stays-pending.md), [one-apply-undoes-the-next](bugs/one-apply-undoes-the-next.md), [stale-copy-puts-address-back](bugs/stale-copy-puts-address-back.md) | `TestAppliesInARowStandAndARefusedOneNeverComesIntoForce`, `TestAFileIsRefusedForGoodOrElseItsFateIsUnknown`, `TestTwoFilesFromOneCopyConflictOnlyOnOneKey` |
| A host's file is cut short, unreadable, or refused and then restarted on | [half-a-cluster-file](bugs/half-a-cluster-file.md), [unreadable-file-not-read-again](bugs/unreadable-file-not-read-again.md), [restart-takes-refused-file](bugs/restart-takes-refused-file.md) | `TestANodeNamesAnEditOfItsOwnFileAndNeverObeysIt`, `TestAHostsFileIsNotReadUntilItsWriterHasFinished`, `TestAStoreWithNoFromDoesNotStartAndARestartDoesNotAcceptIt` |
| Hosts' files differ in folders or addresses, with a late copy or a lost disk | [empty-store-drops-hosts-own-file](bugs/empty-store-drops-hosts-own-file.md), [late-copy-drops-hosts-own-file](bugs/late-copy-drops-hosts-own-file.md), [late-file-refused-for-good](bugs/late-file-refused-for-good.md), [own-earlier-file-taken-for-stale](bugs/own-earlier-file-taken-for-stale.md), [spare-store-takes-old-address](bugs/spare-store-takes-old-address.md), [store-runs-on-two-folders](bugs/store-runs-on-two-folders.md) | `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven` |
| Two or three stores lose their disks, and come back with old files | [forgetful-stores-take-wrong-file](bugs/forgetful-stores-take-wrong-file.md), [node-gives-way-too-readily](bugs/node-gives-way-too-readily.md), [old-file-outranks-recovery](bugs/old-file-outranks-recovery.md), [rebuilt-store-keeps-stale-file](bugs/rebuilt-store-keeps-stale-file.md), [recover-goes-by-first-file](bugs/recover-goes-by-first-file.md), [recover-refuses-for-ever](bugs/recover-refuses-for-ever.md), [recover-takes-hearsay-for-memory](bugs/recover-takes-hearsay-for-memory.md), [recovered-stores-go-back-to-undone-file](bugs/recovered-stores-go-back-to-undone-file.md), [third-store-brings-back-old-file](bugs/third-store-brings-back-old-file.md), [two-new-disks-split-cluster](bugs/two-new-disks-split-cluster.md) | `TestStoresThatLostTheirDisksTakeNoOldPlan`, `TestTheOperatorsFileIsTakenOnlyByARecoveryThatFindsNoPlan`, `TestRecoveryStartsFromTheSurvivorWhereverItIsOrdered` |
| Plans are numbered anew after a rebuild | [rebuilt-stores-restart-editions](bugs/rebuilt-stores-restart-editions.md) | `TestEveryPlanAfterARecoveryOutranksThoseThatItLost`; the scene "a recovery of the control log loses a change" |
| Stores come back from backups | [restored-stores-refuse-file](bugs/restored-stores-refuse-file.md) | `TestAnOldDiskDoesNotVoteDownAChangeWhenEverybodyRestarts`; the fault "old disk from before a change" |
| A node or a command has a file that is out of date | [node-starts-on-stale-file](bugs/node-starts-on-stale-file.md), [commands-keep-stale-copy](bugs/commands-keep-stale-copy.md) | `TestANodeWhoseFileNamesNoLivingStoreFindsTheCluster`, `TestCommandsGoByThePlanWithOrWithoutAQuorum` |
| A node misses a change | [returning-store-proposes-old-file](bugs/returning-store-proposes-old-file.md), [packager-misses-later-end](bugs/packager-misses-later-end.md), [packager-misses-a-file](bugs/packager-misses-a-file.md), [new-channel-404-at-ingest](bugs/new-channel-404-at-ingest.md), [new-store-degraded-at-its-start](bugs/new-store-degraded-at-its-start.md) | `TestASiteThatMissedALaterEndFetchesIt`, `TestAPackagerThatMayHaveMissedAFileDeniesNoName`, `TestAnUnknownAddressIsAskedForAgainOnlyWhileAChangeMayHaveBeenMissed`, `TestAStoreThatIsNotYetInForceAsksForUploadsAgainAndStaysHealthy`; the scene "the control log fails among changes and faults" |
| A packager deletes by a plan that is out of date | [deleting-outlasts-longer-retention](bugs/deleting-outlasts-longer-retention.md), [full-archive-deletes-by-stale-file](bugs/full-archive-deletes-by-stale-file.md) | `TestWithoutTheLogNothingIsDeleted`, `TestWithoutTheLogAllButExpiryGoesOnAndThenAFullArchiveDeletes`; `test/archivesim`, in place of the story of days of cluster files |
| A change takes away slots that no archive has | [file-drops-unarchived-slots](bugs/file-drops-unarchived-slots.md), [store-removed-before-archived](bugs/store-removed-before-archived.md), [store-removed-on-one-archive](bugs/store-removed-on-one-archive.md) | `TestAStoreStaysUntilItsSlotsAreArchived`, `TestAStoreKeepsAChannelUnlessTheLogVouchesForItsCopies` |
| A channel is added while its stores change, or is removed and added again | [missed-move-two-outcomes](bugs/missed-move-two-outcomes.md), [channel-founded-twice](bugs/channel-founded-twice.md), [upgrade-strands-unseated-channel](bugs/upgrade-strands-unseated-channel.md) | `TestASiteHasOneFirstVoterThoughAMoveIsPlannedTwice`, `TestAChannelThatVersionOneCouldNotMembershipStartsAfterAnUpgrade`; the scenes "a channel is added as its stores change" and "a channel is deleted and created again" |
| A channel is added after a lost disk | [readmitted-store-misses-channel](bugs/readmitted-store-misses-channel.md), [replaced-disk-stops-next-channel](bugs/replaced-disk-stops-next-channel.md) | `TestAStoreThatLostStateIsAFirstVoterOnlyOfAChannelThatWasCreatedSince`; the scene "a channel is created after a lost disk, while another site is down" |
| A removed channel must be remembered through lost disks | [doubt-hides-removed-channel](bugs/doubt-hides-removed-channel.md), [new-store-forgets-removed-channels](bugs/new-store-forgets-removed-channels.md), [put-back-after-disks-replaced](bugs/put-back-after-disks-replaced.md), [rebuild-forgets-removed](bugs/rebuild-forgets-removed.md) | `TestADeletedNameStaysTakenAtAMemberThatIsRefilled`, `TestRecoveryTakesTheArchivesCopyAndWhatNodesHaveBeyondIt`, `TestStoresNeedNoRecoveryForAnArchivedChannelAfterEveryDiskWasReplaced` |
| A removed channel is put back differently | [put-back-with-another-slate](bugs/put-back-with-another-slate.md), [removed-name-in-other-letters](bugs/removed-name-in-other-letters.md) | `TestARemovedChannelComesBackOnlyAsItsStoresKnowIt` |
| A node or an archive misses a takedown | [verify-misses-a-takedown](bugs/verify-misses-a-takedown.md), [archive-rolled-back-under-packager](bugs/archive-rolled-back-under-packager.md) | `TestVerifyKnowsATakedownThatItsArchiveHasMissed`, `TestATakedownIsErasedAgainAfterARestoreUnderARunningPackager`, `TestAForkIsAnAlarmAndOnlyItsTakedownsAndHoldsAreKept` |

`TestADeletedChannelStaysDeletedAndExpiringThroughTheLossOfEveryDisk` takes a deleted channel through a recovery from a snapshot alone.
