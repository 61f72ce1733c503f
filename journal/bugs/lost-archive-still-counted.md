# Stores went on freeing on the word of an archive that was lost

**Found by** a model-run test of the archive. One of two regions' archives became unreadable, and `status` said that it did not count. The stores still freed all that it
had reported before. When the other archive was lost too, 28 of 35 listed segments answered 503.

**Cause.** A packager that lost its archive only fell silent, as one does that stops. A store kept a report until another id came, and none comes from a place
that cannot be claimed or recorded to.

**Fix.** A home with no report on a channel repeats a new message, `Claimed`: the id of the archive that it finds, or 0. If that is not the id in the region's report, the store stops counting
the report, as it does after its own restart, until the next one comes. It does not while another packager of the region has reported within 12 s, so one home's bad route changes nothing
once the other covers. Nobody reports on a removed channel, so that follows the region's other channels.

**Not built.** `Archived` with id 0 needs no new message. But older stores would void the region on every channel each time, and flip with a fellow home's reports.
It would also miss a new archive that is claimed and records nothing.

**Cost.** One small message every 5 s from a second home to each store of each channel. While an archive is out of reach, or too full to take a canary, stores also keep what it had reported and they had not yet freed:
up to `retention` more. After a short fault that lasts until the packager's next look at the claim, a span at most. Older stores skip the message and older packagers do not send it, so the fix needs both upgraded.

**What it cannot do.** Stores still go by the last report until a packager notices the loss, which takes a minute if the archive hangs. A region that has fallen silent [no longer counts](freed-on-a-stale-report.md).

**Tests.** `TestAnArchiveCountsUntilAnOwnerMissesItAndNoOtherSpeaksForIt`, `TestALostArchiveDoesNotCountForARemovedChannel`, `TestAnOwnerWithNoReportRepeatsWhichArchiveItFinds` and
`TestAPackagerSaysWhenItCannotVouchForItsArchive` fail without the fix. On real processes the floor stayed and 35 of 35 segments answered, in one run each with a dead folder, a backlog, and another region's disk.
One run each also covered a packager that starts after the loss, an archive that comes back, one home that alone cannot reach it, a plain stop, and stores or packagers of `57fe28e`.
