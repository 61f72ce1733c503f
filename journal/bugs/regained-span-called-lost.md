# A channel's second owner reported the loss of a span that its archive had just regained

**Found by** the archives' simulator, once it played `Regain` and excused losses span by span.

**How it showed.** An expired span came back from a backup under a longer retention. One owner found it, and the region came to owe it. The other owner then called it lost, until its listing came round to that page. No data was lost.

**Cause.** That owner had searched for the span in vain before it came back. The result was harmless while the span was not owed, and was taken for a loss as soon as it was.

**Fix.** A worker forgets its searches for whatever has newly become owed, and looks again.

**A second form.** One region regained spans while another's word that it had caught up was on its way. That one then owed spans which it had not copied, in 2 seeds of 15,000.
A `Regain` now puts such a word out of date for its channel.

**Test.** `TestARegainCausesNoFalseLoss` has seeds of both forms. With the second listing before a `Regain` taken out, 1,500 seeds still passed, so the simulator does not guard that listing.
