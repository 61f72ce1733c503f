# An SRT sender with `tlpktdrop` or `nakreport` off, or with SRT before 1.4.1, is refused (open)

**Found by** a model's reading of the SRT library. The two options were then shown with ffmpeg; no old sender was tried. The site gets none of that feed, and `status` [gives the cause](srt-listener-fails-in-silence.md).

**Cause.** The library refuses the handshake before Lockstep sees the call.

**Not fixed.** The library has no setting that admits a sender with either option off. A fix needs a change to it, or another library. Neither was tried. Its newest release, 0.19.0, has the same checks. Both options are on by default.

**Test.** `TestAnSRTSenderIsHeardWhateverItDoesAboutLosses` is marked. It fails all the same if a refusal does not name its option.
