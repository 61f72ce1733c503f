# After an outage of all stores, a slot that only a slower encoder resends can become a gap (open)

**Found by** a model-run test of ingest, once. All stores were down for 24 s. One site resent a slot whole 3 s after their return, and the other two resent it short.

**How it shows.** Real processes repeat it when the only whole copies are at an encoder that resends in order and waits 250 ms after each segment.
Of 14 such slots, the 6 to 8 that came over 2 s after the return and lay in the live window became gaps. With no wait, none did.

**Cause.** The two sites that say "no copy" give the third 1 s from when they meet, as for any live slot, and decide the gaps as soon as they may vote.
That is about 2 s after their start, where 5 s are allowed.

**Tried, and left out.** In `writtenOff`, waiting for a site in reach until 3.6 s after a store first meets a peer, if both peers are live and the slot had ended before.
These times are from the return of all stores after 24 s, in one run of three channels each, on a busy machine.

| Case | Without the wait | With it |
|---|---|---|
| Killed; the only whole copies are resent 250 ms apart | 7 or 8 gaps in 14 slots | None |
| Paused; the same, with pictures short too | 0 or 1 gap | None |
| Killed; no site is whole, and one resends 500 ms apart | Live at 2.2 to 2.5 s | At 4.5 to 4.6 s |
| Paused; the same | Live at 3.5 s | At 4.0 to 4.1 s |
| 15,000 simulator seeds from 731,000,000 | No violation | No violation |
| `TestRepeatsAreBoundedHoweverManyRangesWait`, with 3,000 channels | Passes | Fails each time: 47,352 records, where 47,160 are allowed |

The wait leaves 0.4 s of the 5 s with only three channels, and why it adds records in a crowd was not found. Slower encoders would still lose slots. No drill was run with it.

**What is left to try.** A shorter wait, with the time to the first edge measured under load. Nothing tells a whole copy that is on its way from a short one, so any wait delays a real gap, and live with it.
Beyond 5 s the two promises conflict, and time wins. An encoder that resends the live window first, as the stand-in does, is less exposed.

**Test.** `TestAnOnlyCopyThatIsResentSoonAfterAnOutageOfAllStoresIsPublished`.
