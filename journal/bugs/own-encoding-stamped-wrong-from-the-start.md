# A site's own encoding could air out of place for good if its timestamps were wrong from the start

**Found by** the model that fixed [the same fault after a jump](recoded-site-out-of-place.md).

**Cause.** Different encodings share no bytes, so a difference of under 10 s passed for a delay.

**Fix.** Stores already compare the sites' decoded pictures. A site whose timing is over a second off, with no marks to bear it out, loses its anchor once three more of its slots have been unlike the others' than like them.
`status` then names it. Its next time base is tried afresh, since that may be the repair.

**Not chosen.** Refusing such a timing outright would keep every site off air whose own encoder is over a second slower.

**Cost.** A slow site whose pictures always look different is refused too. The slots [before the verdict](own-encoding-airs-before-it-is-compared.md) needed another fix.

**Since replaced.** [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingUntilItIsRepaired`.
