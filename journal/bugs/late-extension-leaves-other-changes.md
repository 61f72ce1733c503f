# A call whose extension came too late got 409, though its other changes stood

**Found by** a model, in comparing the manual's statements: a change is whole or nothing, and a 4xx means that nothing has changed.

**How it showed.** One call extended a match and changed its priority. The match's stores [did not hear of it](unheard-extension-called-done.md), and ended it. The call got 409, with the new priority in force.

**Cause.** The log commits a change, but each channel's stores decide its end, and they never wait for the log. The answer did not depend on what else was committed.

**Fix.** It is 409 only if the history shows that the call changed nothing but the ends that were taken back. Otherwise it is 502, and says that the rest stands. A repeat with the same key gets the same answer.
Released clients take 502 as a final failure, and exit with 1. They repeat a 503, and `curl --fail` would take a 2xx for success.

That the rest stands is [a bug of its own](late-extension-makes-half-a-change.md).

**Test.** `TestACallWhoseExtensionCameTooLateChangesNothing`
