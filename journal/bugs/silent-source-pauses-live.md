# A silent source pauses live, if its outside encoders keep their connections open (open)

**Found by** a model-run test of [the fix for stalled encoders](delay-makes-gaps.md), which caused it. `1de96a6f` listed those slots as gaps within 4 s. Playlists now trail by up to three minutes until the source is back, which breaks promise 5. Nothing is lost.

**Cause.** An encoder with no input and one that has stalled both send nothing on an open connection. The first needs gaps within three segments. The second still has its segments, and a gap is final.

**Narrowed.** [The shipped script](script-stays-connected-in-silence.md) now hangs up when its feed stops. For other encoders, `status --channel` says what the slot waits for, and what to do.

**Why the rest may be a limit.** Take two runs, in each of which every encoder has had an answer to its last upload, and keeps its connection.

1. In the first the source stops. In the second the encoders' processes are stopped for 10 s, and then send all that they missed.
2. For those 10 s every node gets the same bytes. Their kernels acknowledge alike, and a client need not read an idle connection, so closing it or writing to it shows nothing either.
3. In the first run, promise 5 needs a gap within 6 s. In the second, the promises say that publishing waits, and a gap is final.

The wait ends after the 3 minutes that the promises give an encoder with an open connection. Nobody else has checked this argument, so it is not yet a limit.

**Not built.** Closing an idle connection, and taking the client's own close for proof that it runs. An encoder that is only short of processors would answer too, and lose its segments.

**Test.** `TestASilentSourceBehindConnectedEncodersIsListedAsGapsOnTime` is marked. It fails all the same if live trails by over 190 s.
