# A CPIX document's signatures are not checked (open)

**Found by** a model's review of the manual's limits. A file that was altered after it was signed is used like any other.

**Cause.** Nothing says whose signature to trust. A server's answers are authenticated by TLS, and a file only by whoever may write it on a store's host.

**Meanwhile.** Check a file with `xmlsec1 --verify` before you copy it to the stores.

**A fix** needs a new setting with the signer's certificate, and XML canonicalization that has been tried on vendors' files. It has not been tried. Checking against the certificate in the file would stop no forger, who can drop the signature,
and would take a channel off air whose operator has corrected a file.

**Test.** `TestAFileWhoseSignatureIsWrongIsRefused`
