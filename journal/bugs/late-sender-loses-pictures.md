# A sender that stalls and stays late loses its pictures up to a keyframe (open)

**Found by** a second reading of pushes. On starved processors a live ffmpeg fell behind, and its channel had a gap although it conceals.

**Cause.** A feed that settles over 2 s later than before begins a new time base, though its timestamps run on. The runs end there, and the next can start only at a keyframe.
The pictures between have arrived and would decode. With x264's default group they may last 8 s.

**Not fixed.** The new anchor's runs would have to start from the keyframe before, both live and in a replay from disk.

**Test.** `TestASenderThatStallsAndStaysLateLosesNoPicture`. With a stall of 3 s and a keyframe every 2 s, it loses 19 pictures.
