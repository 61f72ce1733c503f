# Two bodies with one digest could be served under one name

**Found by** a model's review of the first release. The digest was XXH3, for which collisions can be made.

**Fix.** Copies are named by BLAKE3, and XXH3 is only their checksum. The cost was not measured.

**Test.** `TestADigestIsBLAKE3HoweverItsBytesAreCut`.
