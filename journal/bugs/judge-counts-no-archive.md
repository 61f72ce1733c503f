# The drill `region-down-small-disks` failed, because its judge read no archive

**Found by** a model, in running every drill.

**How it showed.** Three segments were at one site in the final reading. Nothing showed whether an archive had them.

**Cause.** A full store may leave a segment to one other site and an archive, which this drill forces. The judge asked only the sites.

**Fix.** If two sites do not have a segment at the end, the judge reads it from each region's archive itself, and counts one only if the bytes are those that viewers got. When a segment is listed, it still demands two sites.

**What failed.** A model's review found that the first form also passed a store that had room, and counted a shared archive twice. An archive now counts once by its id, and only in place of a site whose store says that it has been short of room.

**Cost.** A store forgot that at a restart, which was [a bug of its own](judge-blames-a-restarted-store.md).

**Tests.** `TestAnArchiveThatWasReadStandsInForASiteAtTheEnd` and `TestAnArchiveStandsInOnlyForAFullSiteAndOnlyOnce`
