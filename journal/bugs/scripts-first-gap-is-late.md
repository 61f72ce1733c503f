# When the ffmpeg script's feed stops, the first gap is listed up to a second late (open)

**Found by** a model-run test of [the script's hanging up](script-stays-connected-in-silence.md). In each silence of 4.5 s or more, the first gap was listed 6.5 to 7 s after its end, where promise 5 allows 6.
After a second of feed within a silence, seven in a row were as late. Nothing is lost.

**Cause.** ffmpeg ends 3.8 s after its feed, and only then sends the frames that it holds. Ingest takes them for the end of a stall, and for a track that now trails by 3.8 s. It adds that to the slot's deadline of 3 s, though the encoder has hung up.
In a unit test, the slot is pending for 7 s after its end, and for 3.2 s if no frames are held. The seven in a row have not been traced.

**Not built.** Forgetting that pace when the encoder hangs up. One that uses a connection for each upload also hangs up after a stall, and would lose the rest of its backlog. A shorter timeout in the script would end ffmpeg in shorter silences, each of which then costs a new probe of the feed.

**Test.** `TestAnEncoderThatFlushesAsItHangsUpHoldsNoGapBack` is marked. It fails all the same past 7.2 s.
