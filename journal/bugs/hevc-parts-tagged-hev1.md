# HEVC with parts was tagged `hev1`, which Apple's players are reported to refuse

**Found by** a model-run test of faults that other products' users have reported. No Apple player was run.

**Cause.** Parts repeat their parameter sets, and `hev1` is the code for that.

**Tried.** Asking ffmpeg for `hvc1` worked with Debian's. The newest then drops the repeated sets, which another site's part needs.

**Fix.** ffmpeg still writes `hev1`, and the encoder renames its init segment. That is then the same as without parts.

**Cost.** `hvc1` samples carry parameter sets, as `avc1` ones with parts already did. A track's init segment changes once, at the upgrade.

**Test.** `TestHEVCWithPartsIsHVC1AndRepeatsItsParameterSets`
