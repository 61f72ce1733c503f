# After an outage of all stores, a slot that only a slower encoder resends can become a gap (open)

**Found by** a model-run test of ingest, once. All stores were down for 24 s. One site resent a slot whole 3 s after their return, and the other two resent it short.

**How it shows.** Real processes repeat it when the only whole copies are at an encoder that resends in order and waits 250 ms after each segment.
Of 14 such slots, the 6 to 8 that came over 2 s after the return and lay in the live window became gaps. With no wait, none did.

**Cause.** The two sites that say "no copy" give the third 1 s from when they meet, as for any live slot, and decide the gaps as soon as they may vote.
That is about 2 s after their start, where 5 s are allowed.

**What is left to try.** Waiting for a site that is in reach until about 4 s after the meeting. Nothing tells a whole copy that is on its way from a short one, so a real gap, and live with it,
would then come up to 2 s later whenever one encoder is slow to resend. Beyond that the two promises conflict, and time wins. An encoder that resends the live window first, as the stand-in does, is less exposed.

**Test.** `TestAnOnlyCopyThatIsResentSoonAfterAnOutageOfAllStoresIsPublished`.
