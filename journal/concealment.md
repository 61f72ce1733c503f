# Concealing an amateur's stream

**Problem.** The encoder never shows ffmpeg a loss, because another site may have the picture. With one uplink none has. A sender that left out one picture in 100 lost 11 segments of 13.

**Options.** The gateway could mend the stream, but it cannot repeat a picture without decoding, and a head end's feed has no gateway. The transcoder already places frames by counting what ffmpeg's `fps` and `aresample` filters give, and both fill holes. So concealing is mostly leaving out checks.

**Lost packets.** Freezing until the next keyframe would look cleaner than a smear. But ffmpeg fills a hole only when the picture after it comes, and x264's default group of 250 pictures would make the slots late. The decoder gets all that arrives.

**Rank.** A flag in the evidence was planned, and would have needed a format. It is needless: a concealed copy has less payload than a whole one, so it is outvoted or smaller already.

**Edges.** Without more, each push lost up to a slot at both ends. The first run of a time base now starts at its slot's start, and ffmpeg repeats the first picture back to there. At the end a run is given an old keyframe, stamped just past the slot, once [the sender has not returned](joining-time-bases.md).
That is done only when the sender is known to have gone, and not at a silence: an uplink that stalls for 2 s and catches up would otherwise lose real pictures to frozen ones.

**No microphone.** A silent stream keeps step with the pictures, and a track reads it when it has no other. It does not count as the input's sound, so a backup with a microphone is still preferred.
