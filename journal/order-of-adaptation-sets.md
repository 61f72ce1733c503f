# The order of AdaptationSets

## The problem

In one run of `TestARichLadderPlaysRightly`, dash.js stalled for 1 to 2 s at each of three Periods in a row, and its
playhead went to zero and back. The ladder has HEVC and Dolby, which that Chromium cannot decode, ahead of H.264 and AAC.

We first suspected the timing of a new Period's announcement, and then the append window that two Periods share. Both were wrong.
A playhead at zero means a new `MediaSource`, and three in a row meant a lasting state. dash.js 5.3.0 has one such:
after `changeType` has once thrown `NotSupportedError`, it never again keeps its buffers from one Period to the next.

## The cause

1. dash.js deletes the sets that it cannot play from each MPD, and remembers its own set by its place among the rest.
2. It makes a new MPD current before it has deleted them. That takes no time unless a Period brings a codec string that it has not yet
   asked the browser about, as a new profile or the slate does. Then it takes some milliseconds.
3. Twice a second it chooses a bitrate. If that falls in those milliseconds, place 0 is HEVC and place 2 is Dolby, and it switches to them.

Holding the browser's answer back for 0.6 s makes the race nearly certain. Its log then reads "from representation id h264 to hevc".

## Options

| Option | Result |
|---|---|
| Advise `useMediaCapabilitiesApi: false`, which answers at once | It helps only those who read the advice. |
| One `codecs` string for all of a track's Periods | It would be false, and cannot be known ahead. |
| **List first the sets that every player keeps** | A set has the same place before and after the others are deleted. |

The order is H.264 in SDR and AAC, then other codecs with video first, then the sets of gaps that every player drops. Those last used to stand
between the video and the audio, so a plain ladder was open to the same race. Ids and `selectionPriority` are as they were.

One order cannot suit every device. One that keeps Dolby and drops HEVC still sees Dolby move, so the setting is advised as well.

## Result

| Viewers of a real cluster who stalled | Before | After |
|---|---|---|
| With the browser's answer held back | 6 of 8, with the same symptoms | 0 of 114 |
| Left to chance | 0 of 120 | Not measured, as it could show nothing |

The test now has a viewer whose browser answers slowly, so it no longer depends on chance.
