# A site on trial ended its own trial, if it was ahead and another site had no feed

**Found by** a model-run test of [the fix that began such trials](own-encoding-airs-before-it-is-compared.md).
One site was on air and one had no feed. The third joined with its own encoding, stamped 3 s ahead, and its copies soon aired 75 frames out of place.

**Cause.** Of two feeds, the later is the channel's time. That put the site on trial in step with the time, which ends a trial.

**Fix.** A site on trial does not tell the time by its feed while a site that is in step does.

**Not chosen.** Never letting it tell the time. Two sites on trial that were left alone would then both stay off air.

**Cost.** A site that is merely faster than the only other one now stands its trial too.

**Since replaced.** [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingUntilItIsRepaired`.
