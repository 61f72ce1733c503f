# SRT delayed a feed by its caller's wait, and by its clock's drift

A model-run test of feeds started senders before the encoders. One that had been calling for 7 s made every slot 7.9 s late, against 0.8 s, for the life of the connection.

**Cause.** The SRT library delivered a packet at the time of accepting, plus its timestamp and the latency, and libsrt's timestamps count from when it began to call.
The library did not follow the drift of the sender's clock either, so a fast one added lag without end, and a slow one used up the time for resending.

**Fix.** gosrt 0.14.0, which takes the sender's clock from its first packet and then traces its drift. With libsrt callers that had waited 2.6 and 7 s, the lag is now 0.7 to 0.8 s.
Drift was measured once, through a relay that scaled the timestamps, with a latency of 500 ms:

| Sender's clock | Delay after 2 minutes, before | After |
|---|---|---|
| Right | 510 ms | 509 ms |
| 0.5% fast | 1,100 ms, and rising | 596 ms, steady |
| 0.5% slow | 26 ms | 414 ms, steady |

**Cost.** The library needs newer versions of `golang.org/x/net`, `sys`, `text` and `crypto`.

**Test.** `TestAnSRTCallersWaitDoesNotDelayItsFeed`. Drift has no test here, since the library corrects it only every 10 s of real time.
