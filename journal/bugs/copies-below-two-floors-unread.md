# Copies below two sites' floors are not read, and can be freed unarchived (open)

**Found by** reading the fix of [one-stores-floor-taken-for-all](one-stores-floor-taken-for-all.md). It has been shown in a test of the packager alone.

**How it shows.** Two stores free slots on the word of an archive that is lost, because neither hears of the loss. The third keeps its copies. If the other archive is lost too, those segments answer 503,
new archives report past them, and the third store frees them. `57fe28e` frees them at all three.

By reading, one store's floor is enough in two cases. A peer that asks it about older slots takes its floor, and keeps its copies below that. And a packager takes it if neither other site answers for 3 s after its start, or for a minute later on.

**Cause.** A packager has one floor, the second highest site's. Below it, it reads no store, and its report passes over holes.

**Not chosen.** This was reasoned, and not built: going by the lowest floor lets one stale or absent store stop every report. A whole fix needs stores to say which slots they still have copies of, and to give rows below their floors.

**What to do.** When `status` says that an archive does not count, bring it back or replace it before anything else.

**Next.** [The catalog](../archive-catalog.md) records the missing fact, and passes a scene of this bug in `test/archivesim`. Nodes do not use it yet.

**Test.** `TestWhatOneStoreAloneKeepsIsRead` is marked.
