# A slot of subtitles that one site alone had was lost if that site was slow to offer it, or died first

**Found by** the simulator, in 2 of 30,000 fresh seeds with subtitles.

**How it showed.** In seed 2003400206591 the site's offer left half a second after its copy was complete, 8 ms after the others had begun their ballot. In 2003500208248 its store died 19 ms after the copy was complete.

**Cause.** In both, the site had told its peers that the subtitles had come, and they did not heed it. In the first it had earlier forecast a short copy, and the forecast prevailed.
In the second it was out of reach, and subtitles never waited for such a site. So a restart of the only site with subtitles lost some too.

**Wrong guess.** That the wait of 100 ms was too short, and that a longer one would hold the pictures of every slot without subtitles. No wait has changed.

**Fix.** A site's word that a slot's subtitles have come outweighs its forecast. A site that has been bringing subtitles and is out of reach gets as long as it would for pictures, if no other has the slot's,
and it has said that they came, outlived the slot, or alone brought the last ones.

**Measured.** On real processes, with subtitles at one site whose store was down for 2 s, `794e05a` lost a slot of them. Now none was lost, and lag reached 1.3 s.

**Cost.** If such a site stays down, the pictures of up to two slots are listed as late as a gap is. A site that went down with no such sign is [a limit](subtitles-of-a-site-that-left-unheard.md).

**Tests.** `TestSubtitlesThatWereForecastShortAreWaitedForOnceTheyCome`, `TestSubtitlesThatOnlyARestartingSiteHasArePublished`, `TestASubtitlerThatStaysDownHoldsPicturesOnlyForTheWait` and `TestSubtitlesThatOneSiteHadInTimeAreKept`

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
