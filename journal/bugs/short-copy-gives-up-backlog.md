# A short copy in an encoder's backlog turned the whole ones behind it into gaps

**Found by** a model-run attempt to repeat [slow-resend-given-up](slow-resend-given-up.md). All stores were killed, or paused, for 44 s. One encoder resent in order, with 500 ms between segments.
Its first six or eight were short, and the rest were the only whole copies. All became gaps, even those older than the live window, for which media wins.

**Cause.** A short copy must not put deadlines off, so the adapter then judged the track by its usual pace, or by none after a restart. By that the whole backlog was overdue.
Until the next upload began, the site owed nothing, and said "no copy" of all of it.

**Fix.** For 1 s after a short copy, a track owes the slots that follow it and are already three segments late. Newer slots are left out, so that their gaps are listed as soon as before.

An encoder that keeps its connection open has 1.5 segments, as after a whole copy, and is [waited for](delay-makes-gaps.md) if it stalls. One that has hung up may be dead, and has only that second.

**Cost.** A real gap that is older than the live window waits for the backlog to reach it. After such an outage the first edge came at 2.7 s, where it had come at 2.0 to 2.9 s; later ones were unchanged.

**Test.** `TestShortCopiesInABacklogDoNotGiveUpTheRestOfIt` and `TestAnAwaitedEncoderMayRestAfterAShortCopyInItsBacklog`.
