# One archive in several places

## Problem

A region had one folder or one prefix. At 10,000 channels of six tracks that is about 1,200 objects and 20 GB a second, by arithmetic, which one file system does not take.
S3 divides a bucket by key prefix, but only after it has seen the load. No such load was run.

## Decision

`spread: N` makes N places, and a hash of the channel's name chooses one. A listing never crosses channels, so it asks one place, and nothing above `blob.Store` changes.

The hard part is identity. One place can be unmounted while the one with the ownership record is well, and the stores would go on counting the archive.

| Option | Why not |
|---|---|
| The record in the first place alone | It does not show that another place is empty |
| The same record in every place | Packagers that start together each find it half written, and write their own over it. No order of writes tells "half written" from "wiped" |
| A record of its own in each place, with the archive's id a hash of them all | Chosen. Each place goes to whoever is first, so nobody has to agree. A wipe gives a new id, and the disk's return gives the old one back |

Canaries are written to every place, and count only if all agree. So the rollback of one place is seen as that of a whole archive is.

The places' names include N. Another N is then another archive, which the product already handles by copying. The alternative was to find each channel wherever it already lies, so that an archive could grow in place.
But with a disk unmounted the channel would start again elsewhere, and lie in two places when the disk came back.

## Cost

Each check of the ownership record or canary is N requests. One place that hangs stops the whole archive from counting. A list of unrelated folders or endpoints cannot be given; links do that for folders.

## Tests

`TestASpreadArchiveIsAnotherOnceOnePlaceIsUnmounted` and its neighbours use real folders. `TestAClusterRecordsIntoSeveralBuckets` uses SeaweedFS.
