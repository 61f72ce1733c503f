# `check` and `clip --origin` failed on outputs that carry a token or split

**Found by** a model tester, on a healthy cluster.

**Cause.** Both took the carried query for part of a segment's name. The clip's library refused playlists of version 11, and the clip knew no name in `cut/`.

**Fix.** Both read a playlist without its carried parameters. A clip takes cut segments as they are. One in which the slate stands in for a gap counts as a gap as a whole, and gets no late copy.

**Tests.** `TestACarriedTokenIsNoPartOfAName`, `TestAnOutputThatCarriesATokenGivesTheSameClip`, `TestASegmentThatIsCutAtASpliceIsAGapOnlyOnTheTracksThatShowTheSlate`
