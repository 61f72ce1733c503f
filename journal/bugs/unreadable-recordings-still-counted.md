# An archive still counted when its claim could be read and a channel's recordings could not

**Found by** a model-run test of the fix for [lost-archive-still-counted](lost-archive-still-counted.md); `57fe28e` has it too. A bucket refused the channels' keys, or their folders were links whose target was away.
The stores went on freeing what it had reported. When the other archive was lost, 130 of 130 listed segments answered 503.

**Cause.** A packager vouched for every channel by the archive's own notes alone. It repeated how far it had once come or, after a restart, said that it found the same archive.

**Fix.** While recording, mending or the patrol fails on a channel, its duty reads the channel's newest index every half span. If it cannot, the packager sends `Claimed` with id 0 on that channel alone, until it can.
Stores doubt a region for removed channels only once it reports on no channel, so one channel's trouble holds back no other.

**Not built.** Going by a failed turn of recording: an ended channel has none, and an archive that only refuses writes still holds what it reported. Making the recorder read its chain again would take back a leap over a hole.

**Cost.** A listing and a read every half span for a failing channel. Stores keep up to `retention` more of an unreadable one. No message changes.

**What it cannot do.** An archive that gives out indexes and refuses only media needed [a later fix](freed-on-a-stale-report.md). A hang on one channel's keys takes about two minutes to notice. A removed channel has no duty, so nobody notices if its folder alone is away. A channel now leaves the plan [only once no store need keep any of it](archived-before-it-is-recorded.md).

**Tests.** `TestAChannelWhoseRecordingsCannotBeReadDoesNotCount` and `TestADoubtOnOneChannelLeavesTheOthersCounted` fail without the fix. On real processes 130 of 130 segments answered in one run each of a refusing bucket
and of links, with and without a restart. With two of four channels away, the others were freed on time, and those two within 8 s of their return.
