# When the ffmpeg script's feed stopped, the first gap was listed up to a second late

**Found by** a model-run test of [the script's hanging up](script-stays-connected-in-silence.md). In each silence of 4.5 s or more, the first gap was listed 6.5 to 7 s after its end, where promise 5 allows 6.
After a second of feed within a silence, seven in a row were as late. Nothing is lost.

**Cause.** ffmpeg ends 3.8 s after its feed, and only then sends the frames that it holds. Ingest takes them for the end of a stall, and for a track that now trails by 3.8 s. It adds that to the slot's deadline of 3 s, though the encoder has hung up.
In a unit test, the slot is pending for 7 s after its end, and for 3.2 s if no frames are held.
A unit test also shows how seven in a row can be late. Two such flushes are equally late, so they passed for a jump, and the source's time went back by 3.7 s.

**Fix.** If an encoder hangs up within a second of ending a silence, its tracks have 1 s of slack at their new pace, in place of 1.5 segments. Those frames do not count towards a jump.
On real processes, the first gaps of three silences were then listed 4.8 to 4.9 s after their ends, and the rest after 3.1 s.

**Not chosen.** Forgetting that pace. An encoder that uses a connection for each upload also hangs up after a stall, and would lose the rest of its backlog.

**Cost.** Such an encoder's next upload must come at most 1 s behind that pace.

**Tests.** `TestAnEncoderThatFlushesAsItEndsHoldsNoGapBack`, `TestTwoFlushesDoNotPutTheSourcesTimeBack`
