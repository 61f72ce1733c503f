# Encoders that are cut off by closing their connections lose the outage, though they still have it (open)

**Found by** a model, in [the fix for cuts that hold their bytes](cut-off-encoders-given-up.md). On real processes, proxies closed and refused all three encoders' connections for 30 s. 13 of 15 slots were gaps on each of two channels.

**How it shows.** It takes the cut at every site that has the media. The slots are gaps at their deadlines, and the encoders' resends come too late.
So it is if the stores restart during a cut of any kind, and with encoders that make no statements: the store then knows of no connection to wait on.

**Cause.** A store sees the same when its encoder is killed: a connection that ends, and then nothing. Promise 5 wants a dead encoder's slots listed within three segments, and a gap is final.
Until the link is back, no message can tell the two apart. So no rule keeps both that promise and this media.

**What was built.** A store that takes no close for a death. The same cut left no gap. But 30 s after all three encoders were killed, live was 16 slots behind, and not 3. It was dropped, since that breaks promise 5 on a plainer fault.

**Not built.** A farewell from an encoder that stops, which a killed one cannot send. A record of the connection on the store's disk, which would cover only the restart.

**What to do.** Put no proxy between an encoder and its store, and have firewalls there drop packets and not reject them.

**Test.** `TestEncodersThatAreCutOffAreWaitedForWithoutTheirConnections` is marked.
