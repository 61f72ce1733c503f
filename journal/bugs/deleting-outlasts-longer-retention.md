# A packager deleted by the old retention for 5 s after a longer one was in force

**Found by** the simulator, in about 1 of 7,000 seeds of cluster files. Its judge excused the first 6 s after most changes, so the bug was far more common than that.

**Cause.** A packager deleted on two stores' last word that its file was current, and that word lasts 5 s. A batch of 16 spans then ran to its end whatever it heard.

**Fix.** Before each span, and before the mark of expiry, the packager asks the stores again, and counts only questions that began after it chose the cutoff. So a span goes only if it had
expired under a file that was still in force afterwards. A packager that is cut off, or has been paused, deletes nothing more. The judge has lost its 6 s.

A span for which the stores had already answered is still finished. No message can stop a request that is on its way to the archive, and half a span would be of no use.

**Wrong guesses.** That it was enough for `apply` to wait the 5 s out: that only tells the operator later, and the same recordings go. Holding the file back for 5 s has the same flaw, and would make
any other change in it late.

**Cost.** A round trip to the stores for each deleted span, shared by the channels that ask together. When the stores fall silent, a channel's recording may wait 3 s for them, until their last word lapses.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestDeletingStopsAtTheNextSpanOnceThePackagerHearsOfASuspension`.
