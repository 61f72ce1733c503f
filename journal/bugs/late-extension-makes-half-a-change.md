# A call whose extension came too late was not made whole or not at all

**Found by** a model, in comparing the manual's statements. A second reading found that [the new status](late-extension-leaves-other-changes.md) makes the answer true, and leaves this.

**How it shows.** One call extends a match and changes its priority. The match's stores [do not hear of it](unheard-extension-called-done.md), and end it. The call gets 502, with the new priority in force.

**Cause.** The log commits a change, but each channel's stores decide its end, and they never wait for the log.

**Two extensions in one call have no fix.** Let it extend matches A and B, and let A's stores hear of it and then lose the log. B's stores hear of it in one run, and not in another. A's stores see the same in both, and at the old end must either go on or end for good.
Either makes half a change in one run. Waiting would take A off air for want of the log. The second reading found that this holds.

**One extension could be mended, and that was not tried.** The log would keep the rest of the call aside until the stores have answered, and then apply or drop it. That changes a stored format.

**Not chosen.** Committing the extension first and the rest after it, which leaves half a change after every 503. Undoing the rest, which may have aired.

**Fix.** A later `end` is refused together with any other change, and the 502 is gone. See [what-aired](../what-aired.md).

**Tests.** `TestACallWhoseExtensionCameTooLateChangesNothing` and `TestACallThatRepeatsAnUnconfirmedExtensionChangesNothingElseUntilThatIsTaken`
