# Reading RTMP ourselves

**Problem.** Testers found a dozen kinds of push that ffmpeg reads and a gateway did not. Most ended in gortmplib, which parses each message in full and fails on what it does not know.

| Option | Why not, or why |
|---|---|
| Go on after the library's errors | A header with two parameter sets, and AAC's layout, never reach the caller. |
| Use its reader of raw messages | Its server owns a buffered reader of its own, so the conversation would be ours anyway. That reader also lacks long chunk stream ids, always expects a repeated extended timestamp, and gives a headerless chunk after a full one the wrong time. |
| Have an ffmpeg take each push | A process for each caller before it has shown a key, and no way to tell a sender why it is refused. |
| **Read chunks and tags ourselves** | Chosen. The library still shakes hands, decodes the three commands that are used, and writes the answers. |

The rule is to take what ffmpeg takes, and to refuse the rest with its cause. Only codecs, AAC that ADTS cannot carry, and broken chunks are refused.
AAC-LD, AAC-ELD and frames of 960 samples could go on as LATM. That was left out, since no encoder at hand makes them, and so it could not be tried.

Sound whose timestamps are over 10 s from the pictures is reported, and not moved to their clock by its arrival. A sender that drops its pictures for 10 s looks just the same, and its sound is right.

The parts of an aggregate message are read one at a time. Otherwise 10 MiB of tiny keyframes would each be given the parameter sets before the sender was charged for any.
