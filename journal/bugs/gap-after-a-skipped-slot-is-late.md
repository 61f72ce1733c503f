# Just after a store dies, a slot that both other sites' outside encoders skip is listed up to 4.6 s after its end

**Found by** two model-run tests of a hung disk, with 1 s segments. `1de96a6f` took 1.6 s. With 2 s segments it took 5.5 s, which is within the promise.

**Cause.** An outside encoder that skips a whole slot has sent no frame for over 1.25 segments, and counts as stalled. For 3.5 s after a stall no site is given up, since the third site's encoder may have stalled too.
That holds until the third store is presumed down, after 10 s of silence.

**Wrong guess.** That the hung store was still [being heard](hung-store-passes-on-inits.md). A trace of the gap rule showed it silent, and a store that is killed gives the same delay.

**Not tried.** Ending that wait for a site that was silent before the slot began. One host that stalls with its store and encoder would then lose its only copies.

**Closed** by [one key for silence](../silent-encoders.md), which replaces all that is said above of connections and addresses. By default an encoder that skips a slot is not taken for stalled.

**Test.** `TestASlotThatTwoEncodersSkipIsAGapOnTimeJustAfterTheThirdSiteDies`.
