# A site's own encoding with wrong timestamps could fill a slot before its pictures were compared

**Found by** the model that [had such a site refused](own-encoding-stamped-wrong-from-the-start.md).

**Cause.** Pictures were compared only in slots that the site had offered, and a verdict took some slots at three sites. Until then its copy aired if the others lacked the slot.

**Fix.** An input that is placed on its timing alone is on trial. Its encoder makes slots, and its store counts them as short, states no evidence, and compares them with the others'.
The trial ends once three slots in a row of moving pictures are like one other site's, or the same bytes have the same timestamps, or no other site has had the input for 10 s.
The store remembers the input's address only then, so it resumes a trial after a restart with nothing new on disk.

**Wrong guess.** That withholding the copies would last for as long as a third site is away. Refusing a site takes two others, but one is enough to bear it out.

**Cost.** A site that is merely slow [fills nothing during its trial](site-on-trial-loses-its-slots.md).

**Since replaced.** [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingUntilItIsRepaired`.
