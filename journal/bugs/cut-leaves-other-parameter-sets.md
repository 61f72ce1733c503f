# Split HLS stops decoding after a cut segment that ends with another site's copy

**Found by** a model tester, with outside encoders that differ and do not repeat their parameter sets. 300 of 450 pictures were broken.

**Cause.** The segment after a splice is listed under the map of the splice's slot, and carries the next slot's parameter sets in band if that is another encoder's or the slate. The segment after it could have the first map again, so none was written, and the decoder kept the wrong sets.

**Fix.** On a split output, a segment is listed under a `cut/` name, and so brings its own sets, if it follows a gap or returns to the init segment of two slots before. The rule does not ask whether there was a splice: that can take three slots of history, and a live playlist has two.
Parts already bring their own. Slots from before version 6 are listed as they were.

**Not chosen.** A second name for the same map. A player may ignore an init segment whose bytes it already has.

**Cost.** One more segment to make after each gap and each single slot from another encoder, on split outputs alone.

**Test.** `TestTheFirstPlainSegmentAfterACutBringsItsParameterSets`.
