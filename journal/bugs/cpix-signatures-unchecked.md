# A CPIX file's signatures were not checked

**Found by** a model's review of the manual's limits. A file that was altered after it was signed was used like any other.

**Fix.** Every signature must fit the certificate that it carries, which catches damage and edits with no setting. That stops no forger, who can drop the signature.
So `ca_file` now also goes with `cpix`, and says who must have signed. Only the signed bytes are then parsed. `1de96a6f` cannot read such a plan, so that key waits for [the gate](../version-four.md). A server's answers are authenticated by TLS.

**Not chosen.** goxmldsig's own `Validate`. It is made for SAML, looks for the signature among the first 1,000 elements, and knows none beside the element that it signs. We use only its canonicalization.

**Checked** against 72 files that `xmlsec1` signed: whole and by list, in three canonical forms, and in UTF-8 and UTF-16. We had no vendor's file.

**Cost.** Whoever corrects a signed file must remove its signature. Until then, a channel goes on with its last keys.

**Tests.** `TestAFileWhoseSignatureIsWrongIsRefused`, `TestAFileIsUsedOnlyAsItsSignerLeftIt`, `FuzzSignedFile`
