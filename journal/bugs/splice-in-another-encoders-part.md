# With parts, an MPD cuts late if the splice's part is another encoder's (open)

**Found by** the audit's check `uncut-break`, with encoders that differ and a drop-out in the splice's segment. It was at 2 splices in a run with 68 breaks. No picture is lost, and the `Event` has the exact time.

**How it shows.** In `manifest.mpd` of an output that splits, a break's Period starts or ends with the next part, so up to a part late. HLS cuts by the parts themselves, and is exact.

**Cause.** A segment is its parts joined, under the first part's init segment. A part from another encoder brings its own parameter sets only with its first picture, so a piece that began inside it would not decode.
`joinKeyframes` therefore leaves out such a part's later keyframes.

**Why it is open.** The cut would need that part's init segment, and an MPD's pieces are made from the rows of whole segments, which name only the first.

**Test.** `TestASpliceInAnotherEncodersPartStartsItsPeriod` is marked.
