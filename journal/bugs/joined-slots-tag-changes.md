# With parts, the `CUE` tag before a slot that joins the next can change (open)

**Found by** a model that read [the fix of that slot's tag](joined-slot-has-the-next-ones-tag.md), and rendered its playlist after each part. No run has shown it. No picture is lost, and other outputs and MPDs are not affected.

**How it shows.** A break starts, the next slot has another key or format, and the break ends within that slot or just at its end. So it takes a break of under two segments.
The open segment is first listed with `CUE-OUT-CONT`. Once the end is decided, that tag becomes `CUE-IN`, before parts that were already listed and are of the break. That breaks promise 3.

**Cause.** `openingMarkers` marks a splice within such a segment before the segment, which is all that a playlist without parts can do. With parts, that place has been published by then.

**Why it is open.** It was found in the last audit, which changes no product code. With parts, the tag should stand before the part that starts at the splice.

**Test.** `TestAnOpenSegmentKeepsItsTagIfABreakEndsInItsJoinedSlot` is marked.
