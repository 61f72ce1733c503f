# An HEVC feed with a short SEI message of its own does not air (open)

**Found by** a model tester, on real processes. Each picture had unregistered user data of 9 bytes, which is too short for the UUID that its type needs. None of 4 segments was published, though ffmpeg by itself decodes every picture.

**Cause.** The encoder has ffmpeg end at any error, so that no damage airs. `Unit.WithoutFlawedSEI` keeps from it the messages that do not fit their unit. This one fits, and ffmpeg refuses what is in it.

**Not tried.** Passing on only the kinds of SEI that the tracks use, each with its least size.

**Test.** `TestUserDataThatIsTooShortForItsUUIDIsKeptFromFFmpeg` is marked. It shows that the message is passed on, and runs no ffmpeg.
