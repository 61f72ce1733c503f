# hls.js stalls on the saved parts of a segment that is a gap (open)

**Found by** a model that repeated `TestPlayersCrossAChangeOfEncoderAfterALostPart` on busy cores. In one run of ten, hls.js stalled for 4.0 s at a gap of 2 s. In the others it stalled for 1.4 to 2.0 s.

**Cause.** A segment that lost a part is a gap, and its other parts stay listed. By its debug log, hls.js 1.7.5 chooses each of those, refuses it because its segment is a gap, and then waits a second or changes rendition.

| Tried | Result |
|---|---|
| Its defaults, with eight viewers at a time on four cores | 24 runs stalled for up to 4.0 s, three of them for over 3 s. |
| The application marks such parts as gaps, with six at a time | 24 runs stalled for at most 0.3 s. That is now in the advised settings. |
| Withdrawing the parts once their segment is a gap | Not built. It rewrites what was listed, against promise 3. |
| Listing every part after a lost one as a gap | Not built. It hides saved media, which Shaka plays, against promise 4. |

**Test.** That test. The mark covers only the stall of hls.js without the advised settings, up to a second more for each of the three saved parts.
