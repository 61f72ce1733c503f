# Media that followed a refused init segment was published under the old one, and did not decode

**Found by** a model-run test of the first release. A refused init segment left the old one in place. An odd box before an `mdat` also shifted the samples.

**Fix.** A refused init segment replaces its encoder's last, and ingest writes each chunk's header anew. The cost was not measured.

**Test.** `TestMediaIsNeverReadWithAnInitThatItsEncoderHasReplaced`, `TestABoxBeforeTheSamplesShiftsNothing`.
