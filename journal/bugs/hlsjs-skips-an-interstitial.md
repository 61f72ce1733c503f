# hls.js could stall at an interstitial, and show no advertisement

**Found by** a model that ran the browser test of breaks again. Two runs of three failed, and earlier ones like them had been put down to busy processors.

**Cause.** In each, the advertisement was in the programme's buffer, at time 0. hls.js 1.7.5 puts it in that buffer if the break seems to start on a segment's boundary, and judges that anew at every reload.
A break that is only announced does not seem to. One in the second half of what is listed of its segment does. If the advertisement was loaded in between, it is too late to give it its place.

**Fix.** Interstitials have `CUE="ONCE"`, with which hls.js never shares the buffer. The price is that a viewer who seeks back over a break sees the feed's own pictures.
`X-PLAYOUT-LIMIT` has the same effect, but cannot be listed before the break's end is known. `X-SNAP` would move the break, and `interstitialAppendInPlace: false` needs a change to every player.

**Test.** `TestPlayersShowAnAdvertisementInPlaceOfABreakWhileASiteDies`.
