# A node that was cut off from the control log forgot its peers' takedowns and revocations at a restart

**Found by** a model's reading of [the fix that relays them](revocation-does-nothing.md).

**Cause.** It kept them only in memory, and first asked again 2 s after it had begun to serve.

**Fix.** It saves them in its data folder. A packager that hears no member also asks its peers before it serves.

**What no node can know.** A packager that reaches nobody sees the same whether every other node is down, or it is cut off while an admin takes a range down. In the first run its recordings must play, and in the second they should not. They play, and `lockstep takedown` names the packager.

**Cost.** Such a packager starts up to half a second later.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestATakedownAndARevocationGetThroughAnotherGroupsPackager`
