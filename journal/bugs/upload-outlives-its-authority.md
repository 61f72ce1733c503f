# An endless upload went on after its authority was retired

**Found by** a model-run test of the first release. Certificates were checked only as a request began.

**Fix.** Every connection is checked again each 10 s. The cost was not measured.

**Test.** `TestAnEndlessUploadDoesNotOutliveItsAuthority`.
