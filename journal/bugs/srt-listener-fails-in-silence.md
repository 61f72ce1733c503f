# An SRT listener refused some senders in silence, and never listened on a host name

**Found by** a model's reading of the SRT library, and shown with ffmpeg.

**Cause.** The library refuses a sender with `tlpktdrop` or `nakreport` off, or with SRT before 1.4.1, before Lockstep sees the call. It listens only on an IP address.

**Fix.** The library's reasons go to `status` and the log, and the name is resolved first.

**Cost.** Such senders are still refused. The library has no setting that admits them.

**Tests.** `TestAnSRTListenerOnAHostNameSaysWhyItRefusesACaller`.
