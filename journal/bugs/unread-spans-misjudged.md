# Spans that a region's archive had not answered for were doubted too long, or not at all

**Found by** a model-run test of [two](doubt-outlasts-silence.md) [fixes](slow-archive-doubted-for-anothers-expiry.md) for ended channels.

**How it showed.** A bucket failed 60% of its reads for 6 s and was then slow: a kept channel's playlist answered 503 for as long as it was slow, where `57fe28e` answered 200.
And an emptied archive that took 500 to 900 ms a read listed deleted recordings again.

**Cause.** A failed read counted as the archive's answer, so the doubt stood while it was slow. A read that ran out of time counted for nothing, even if the archive had shown no span at all.

**Fix.** Both are now spans that are unread. They pass if the archive has shown others and lacks none. If it has shown none they are doubted, as after silence, and that doubt ends when it is only slow.
Both scripts pass on real processes.

**Cost.** While the archive shows nothing and another region has expired the channel, its playlists answer 503, where `57fe28e` listed segments that could not be read.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers`
