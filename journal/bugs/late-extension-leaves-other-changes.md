# A call whose extension comes too late gets 409, though its other changes stand (open)

**Found by** a model, in comparing the manual's statements: a change is whole or nothing, and a 4xx means that nothing has changed.

**How it shows.** One call extends a match and changes its priority. The match's stores [do not hear of it](unheard-extension-called-done.md), and end it. The call gets 409 and says that its other changes stand.

**Cause.** The log commits a change, but each channel's stores decide its end, and they never wait for the log.

**Why no fix seems possible.** Let one call extend matches A and B, and let A's stores hear of it and then lose the log. B's stores hear of it in one run, and not in another. A's stores see the same in both, and at the old end must either go on or end for good.
Either breaks "whole or nothing" in one run. Waiting would take A off air for want of the log. If a second reading bears that out, this is a limit.

**Not chosen.** Committing the extension first and the rest after it, which leaves half a change after every 503. Undoing the rest, which may have aired. Another status, since released clients take 409 as final, and `curl --fail` would take a 2xx for success.

**Test.** `TestACallWhoseExtensionCameTooLateChangesNothing` is marked. The answer must say that the other changes stand.
