# An SRT sender with `tlpktdrop` or `nakreport` off, or with SRT before 1.4.1, was refused

**Found by** a model's reading of the SRT library. The two options were then shown with ffmpeg; no old sender was tried. The site gets none of that feed, and `status` [gives the cause](srt-listener-fails-in-silence.md).

**Cause.** The library refuses the handshake before Lockstep sees the call.

**Fix.** The encoder holds the socket itself, and passes each packet to the library over the loopback interface. On the way it sets those two flags in the sender's handshake, and raises its version. The flags only say how that end would receive.

**Not chosen.** The library has no setting or hook for this, and its newest release has the same checks. A fork would have to be kept up, and libsrt needs cgo.

**Cost.** One more hop through the kernel for each packet of SRT, which was not measured.

**Tests.** `TestAnSRTSenderIsHeardWhateverItDoesAboutLosses`, `TestAnSRTSenderThatListensIsHeardWhateverItDoesAboutLosses` and `TestAnSRTSenderThatStatesAnOldVersionIsHeard`. The last is a new sender whose handshake is altered. No real old one was tried.
