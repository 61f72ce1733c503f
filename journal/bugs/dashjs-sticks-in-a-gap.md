# dash.js may never start if it joins in a gap (a limit)

**Found by** a model-run test of viewers, on a new channel that opened with gaps and ran 7 s ahead of the clock. The lead only keeps a viewer's starting point in the gaps for longer.
A gap in mid-channel does the same, and so does `start=`.

**Cause.** dash.js 5.3.0 jumps only between two buffered ranges: `GapController._getNextRangeIndex` gives up if there is just one. A viewer who starts in a gap has only the range after it.
It usually gets out by accident. A Period's first frame mostly comes a few milliseconds after the Period's start, and dash.js seeks to that frame if it is still seeking. That fails in two ways.

- All tracks start exactly with the Period, as in every fourth 2 s slot at 30 frames a second with AAC at 48 kHz. Then dash.js stays in its seek, and never starts: 5 trials of 5.
- The video element is no longer seeking. Then dash.js waits until the live window overtakes it: 20 s, in 1 trial of 12.

**Tried.** A `presentationTimeOffset` that is 1 ms too small brings the accident about, and dash.js then started in 3 trials of 3. It was not shipped. It misstates when the media is shown, and leaves the second way.
A Period may not change, and a packager no longer knows that one followed a gap once the gap has left the window. So every Period would need it, and would differ between releases during an upgrade.

**Why it is a limit.** The MPD is right, and dash.js has buffered the media that it does not play. Shaka starts in such gaps. Leaving gaps out of the MPD would break promise 4.

**What to do.** The slate leaves no hole. The advised settings seek past the gap, and dash.js then starts once the media is five slots behind live.

**Test.** `TestAdvisedDashJSStartsInAChannelsOpeningGaps`
