# An HEVC feed with a short SEI message of its own did not air

**Found by** a model tester, on real processes. Each picture had unregistered user data of 9 bytes, which is too short for the UUID that its type needs. None of 4 segments was published, though ffmpeg by itself decodes every picture.

**Cause.** The encoder has ffmpeg end at any error, so that no damage airs. It kept from it only the messages that do not fit their unit. This one fits, and ffmpeg refuses what is in it.

**The whole kind.** 115 kinds of message were tried at sizes up to 39 bytes. ffmpeg 5.1 ended at seven of them, and 9.0 at those and three more. Some failed by their contents, as captions and HDR10+ can.

**Fix.** No list of flaws would hold for the next version. So an ffmpeg that only encodes gets just the four kinds that decoding depends on. Captions, colour and shape were already read before it.
One that copies the pictures gets every message that is long enough for its kind. Messages are taken out singly, so a bad one no longer takes its neighbours with it.

**Cost.** Film grain that an SEI message describes is no longer added before encoding. Where one ffmpeg both copies and encodes, a message that is long enough and has bad contents can still end it.

**Test.** `TestFFmpegGetsNoSEIThatItMightRefuse`
