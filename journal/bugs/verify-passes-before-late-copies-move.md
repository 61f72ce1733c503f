# After an archive was moved, `verify` passed before its late copies had followed

**Found by** a model tester, who deleted the old place as soon as `verify` passed, as the manual says. Only 20 of 288 late copies had been copied, and no other region kept the match.

**Cause.** Spans are copied first, and no span's index names its late copies. `verify` took one for missing only if some region listed it, and only packagers know the old place.

**Fix.** A packager that finds an old place marks that in the new archive before it copies anything, and serves the place to the operator's tools. `verify` compares late copies with it, `repair` copies from it, and both fail while a marked packager does not answer.
A packager also compares late copies afresh when an old place turns up after its first look.

Copying a span's late copies before its index was the other way. It would have made live recording wait for the old place.

**Cost.** Until the old place is deleted, `verify` needs the packagers that know it. A place that stops answering is forgotten within a minute, and `verify` then goes without it.

**Test.** `TestVerifyFailsWhileALateCopyIsOnlyInTheOldPlace`
