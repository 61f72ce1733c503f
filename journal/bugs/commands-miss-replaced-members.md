# Once every control member had been replaced, commands lost sight of archived matches

**Found by** a model-run test of the operator's tools, on real processes. `archive verify` passed an archive from which a match had been deleted.

**Cause.** A command asked only the members that its file names. It then went by the nodes' shares, which lack archived channels.

**Fix.** If those shares name other members, it asks them.

**Test.** `TestACommandFindsTheMembersThatHaveReplacedThoseOfItsFile`
