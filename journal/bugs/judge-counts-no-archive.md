# The drill `region-down-small-disks` failed, because its judge read no archive

**Found by** a model, in running every drill.

**How it showed.** Three segments were at one site in the final reading. Nothing showed whether an archive had them.

**Cause.** A full store may leave a segment to one other site and an archive, which this drill forces. The judge asked only the sites.

**Fix.** If two sites do not have a segment at the end, the judge reads it from each region's archive itself, and counts one only if the bytes are those that viewers got. When a segment is listed, it still demands two sites.

**Cost.** The judge does not know whether a disk was full. So at the end it also passes a store that had room, and freed an archived copy early or never repaired it. Two regions that share an archive count twice.

**Test.** `TestAnArchiveThatWasReadStandsInForASiteAtTheEnd`
