# A live MPD that splits listed segments which answered 404

**Found by** the audit's check `wrong-piece`, in two breaks of 68. Each was on a channel with parts, and opened in a segment that was blacked out and had lost a part other than its first.

**Cause.** A blacked-out segment has a slate like its first part. The live MPD knew that part, so it had a format for the break's Period, and named the Period's segments after it.
The segments are made from whole segments' rows, where a lost part leaves no format, so their names were refused. Recordings listed other names, which worked.

**Fix.** An MPD that splits no longer looks at the parts. Such a break now has a Period of slate for its first segment, and then its own, as in recordings.
Giving the parts to the maker of segments was the other way. But the Period would then have changed as its first parts left the window.

**Test.** `TestALiveMPDListsOnlyCutsThatCanBeMadeWithoutItsParts`.
