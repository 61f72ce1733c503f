# A region with a new archive listed an ended channel's deleted recordings

**Found by** a model-run test of the archive, in two runs of two. `794e05a` does the same.

**How it showed.** A channel ends and expires in three regions, and the retention is then made longer. One region goes down and another loses its archive. That one's playlists of the channel answered 200 for all 48 s watched, and their segments 503.
With every region up it was seen once, about 5 s after the start, and then cleared. So too in an added region that keeps longer.

A like case showed in three runs of three: a store missed an ended channel's last slots, both regions deleted them, a hold came too late, and one region is down. The other's restarted packager listed those slots.
By reading, so did a packager that could reach no archive.

**Cause.** What was not known counted as kept, in four places. A packager probed only the spans below the first mark of expiry that it was given, and a new archive answers first and has none. A span that one region had expired and another only lacked passed for kept.
So did every span if no archive answered. And a store's one older copy vouched for all later ones.

**Fix.** A packager asks every region for its mark. What lies below the first is probed at once, so a hung region takes no time from a slow bucket. The rest waits for the other marks, unless this region's archive shows it sooner.
A span that has expired somewhere and that nobody shows is doubted, and so is every span if no archive answers within 3 s. An archive that has only lost a span's first track still shows it.
The stores must show each doubted slot. Those readings are kept for some seconds, so that a long window need not be read within one round.

On real processes, in one run each, both cases answered 503 where `57fe28e` answered 200. The cases of [an earlier regression](ended-channel-doubted-though-served.md) still answered 200, as did a window of 60 slots with a region and a store paused.

**Not chosen.** Doubting every span when no mark comes within a second would refuse recordings in buckets that are only slow. So while every archive takes 1 to 3 s a read, the last answer stands.
It stands as well at a packager that hears neither an archive nor a store, which may be serving from memory. Reading every track of each slot would move whole pictures again and again, so a slot's smallest segment stands for it.

**Cost.** For an ended channel that is asked for, one listing a second in each region. While it is in doubt, one question to the stores for each slot every 5 s.
While a region hangs, a request may wait 0.1 s more, or 1 s if this region has yet to record the end. If every archive hangs it may wait 3 s, where it waited 1 s.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAnEmptiedArchiveDoesNotTakeDeletedSpansForKeptWhileARegionIsDown`, `TestANewArchiveTakesNoSpanForKeptThatTheOtherRegionHasDeleted`, `TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers`,
`TestOneDeletedSlotOfAnEndedChannelIsListedInNoRange`, `TestAnEndedChannelsOutcomesAtTheStoresListNothingDeleted`, `TestAnEndedChannelListsNothingDeletedWhileArchivesAreSlowOrSilent`.
