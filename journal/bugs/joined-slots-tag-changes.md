# With parts, the `CUE` tag before a slot that joins the next can change

**Found by** a model that read [the fix of that slot's tag](joined-slot-has-the-next-ones-tag.md), and rendered its playlist after each part. No run has shown it. No picture is lost, and other outputs and MPDs are not affected.

**How it shows.** A break starts, the next slot has another key or format, and the break ends within that slot or just at its end. So it takes a break of under two segments.
The open segment is first listed with `CUE-OUT-CONT`. Once the end is decided, that tag becomes `CUE-IN`, before parts that were already listed and are of the break. That breaks promise 3.

**Cause.** `openingMarkers` marks a splice within such a segment before the segment, which is all that a playlist without parts can do. With parts, that place has been published by then.

**Fix.** With parts, such a segment opens with the tag of its own start, and a splice within it is marked after its parts, as a second splice in a tail is. Slots from before version 6 are listed as they were.

**Cost.** A player that follows the parts learns of that splice from the `DATERANGE` first, and from the `CUE` tag only when the segment is whole.

**Test.** `TestAnOpenSegmentKeepsItsTagIfABreakEndsInItsJoinedSlot`.
