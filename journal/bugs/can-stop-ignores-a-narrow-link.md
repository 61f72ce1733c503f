# `--can-stop` approved a stop after which one link could not carry the media

**Found by** a model-run test on an emulated network. One link lost 1% of its packets under Reno, and the routes went round it. Once the third site was stopped, 120 of 120 slots were late.

**Cause.** It asked only whether the remaining two stores heard each other.

**Fix.** Those stores now rehearse. Each asks the other for as many bytes as it would be sent, for 3 s of media, in padding that every release can send. Real bytes count, and the first second is not timed. The site is needed if a link falls short.

**Not chosen.** Going by the routes' ejections or by TCP's counters. A link that is avoided carries nothing, so those show neither its loss nor a cap on its rate.

**Cost.** `--can-stop` takes up to 2 s longer, or 5 s on a narrow link. Plain `status` does not rehearse, so it refers to `--can-stop`. A store of an earlier release cannot, and its links pass.

**Tests.** `TestARehearsalShowsThatALinkIsTooNarrow` and `TestASiteIsNeededIfTheLinkBetweenTheOthersCannotCarryTheMedia`.
