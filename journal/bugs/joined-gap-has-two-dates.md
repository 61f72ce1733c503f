# A segment that lost a later part had one date live and another with `start=`

**Found by** a model-run test of viewers, on a channel with parts whose keyframes were two frames late. The gap's `EXT-X-PROGRAM-DATE-TIME` differed by 80 ms.

**Cause.** A live playlist dates a segment when it lists its first part, with that part's lateness. Other playlists, and the live one of I-frames, dated the joined segment, which as a gap had no init segment and so no lateness.

**Fix.** The joined gap keeps its first part's init segment, for its date alone. That would rewrite published recordings, so it applies only if the lost part has the mark `Dated`, which stores now give.
No mark was free. A channel with parts has no slate, so `Dated` is a slate format that does not exist.

**Left.** Gaps that an older release decided keep both dates.

**Cost.** Packagers are upgraded before stores. A recording of such a gap reads that init segment.

**Tests.** `TestASegmentThatLosesALaterPartKeepsItsDate`, `TestALostPartIsDated`
