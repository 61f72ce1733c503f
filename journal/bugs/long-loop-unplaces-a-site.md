# A programme that loops could still cost the only good site its anchor

**Found by** a model's reading of [the fix for repeated pictures](repeated-pictures-unplace-a-site.md). A unit test then showed it for loops of any length. No release had the bug.

**Cause.** That fix needed the site to remember having had a picture at the same time as the others. It forgot within 40 s of their going black, and at once if its encoder restarted.

**Fix.** Timestamps differ only if each site's newest pictures are the other's. Those of a site that has gone black are not.

**Cost.** A second comparison, made only when the first finds a difference.

**Test.** `TestALoopOfAnyLengthIsNoProofBesideSitesThatHaveGoneBlack`.
