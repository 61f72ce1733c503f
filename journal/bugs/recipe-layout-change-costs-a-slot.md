# Through the ffmpeg recipe, a change of the sound's layout or rate costs a slot of sound (open)

It is what is left of [a worse bug](recipe-pads-sound-from-its-start.md). The change reaches all three sites at once, so the slot is a gap. It is two if the lost frames straddle a boundary.

**Cause.** ffmpeg builds its filters anew, and drops the few frames that the old ones held.

**Tried.** `-downmix stereo` has AC-3's decoder mix down, so that the filters see no change, and it lost no frame. But a model-run test found that it makes 5.1 sound 6 to 8 dB quieter than before,
and than stereo in the same feed. That is worse, and it was undone. The filters cannot make up for it, since they no longer see the layout.

**Test.** `TestAChangeOfSoundCostsTheScriptNoMoreAfterALongRun` is marked for AC-3's lost frames, and fails at over six.
