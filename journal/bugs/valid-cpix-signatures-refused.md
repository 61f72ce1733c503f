# Some validly signed CPIX files were refused, so their channels never aired

**Found by** a model-run test on real processes, with files that `xmlsec1` signed. [Checking signatures](cpix-signatures-unchecked.md) caused it, and `1de96a6f` aired them all.

**How it showed.** A file in a canonical form with comments "could not be checked". One with `xml:lang` around a signed list, or with a processing instruction outside its root, "had been altered".
A file that was first read before its signer's certificate was valid stayed refused until it was touched.

**Cause.** The check knew only the forms without comments, copied only namespaces into a signed element, and took the root for the whole document. A refusal was kept for as long as the file was unchanged, though it depends on the clock.

**Fix.** It follows the standard in all three. A refused file is read again after 5 s.

A second test found two more such forms, which are now taken too: an outer instruction with CRLF line ends, and a reference of the form `#xpointer(id('k'))`.

**Tests.** Eight more cases of `TestAFileIsUsedOnlyAsItsSignerLeftIt`, and `TestAFileIsUsedOnceItsSignersCertificateIsValid`
