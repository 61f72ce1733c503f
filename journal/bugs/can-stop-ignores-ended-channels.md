# `status --can-stop` let a second site stop while it had an ended channel's only copies

A model-run test of the operator's tools found it.

**Cause.** Every ended channel was left out.

**Fix.** One counts until an archive has all of it.

**Cost.** One field in a store's status.

**Test.** `TestEachTroubleIsNamed`
