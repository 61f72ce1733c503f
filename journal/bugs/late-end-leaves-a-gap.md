# An end that was committed late made a low-latency match's last segment a gap

**Found by** a model-run record of clients' requests, in which an `end` call got 503 and was committed 13 s later.

**Cause.** Stores end a channel only between segments, and had published the first parts of one. Encoders and the test source stopped as soon as they heard of an end in the past.

**Fix.** They finish the segment in progress. `config.Channel.Finishing` has the rule for all three.

**Cost.** None.

**Test.** `TestAnEndThatIsHeardLateLeavesNoSegmentUnfinished`.
