# A cue cannot change what a manifest has listed (a limit)

**Found by** the models that fixed [nested breaks](cue-out-of-the-inner-break.md) and [an absent site's cues](trailing-cue-of-an-absent-site.md).

**How it shows.** If a whole break's cue comes after its first advertisement is listed, `CUE-OUT` keeps the advertisement's length. If a cancel reaches only a site that is away until then, the break airs.

**Why no fix can exist.** Take the same run without that cue. The deciding sites have the same input in both until promise 5 makes them list the slot, and what they list is right without the cue. Promise 3 then forbids a change.

The outer break keeps its exact start in its date range, and `status --incidents` reports it as late.

**A second reading,** by a model that did not write the argument, found that it holds. The stores [log a late cancel](late-cancel-not-reported.md).
