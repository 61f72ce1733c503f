# A feed that stated its shape or colour in only some keyframes was all gaps

**Found by** a model-run test of [the fix for a changing shape](feed-shape-and-colour-frozen.md), which had caused it. It was in no release.

**Cause.** A keyframe that stated no pixel shape, or no colour, counted as another look, so every slot had two.

**Fix.** What a keyframe leaves unstated is taken to be as the run has it, unless the size differs.

**Cost.** A change from a stated shape or colour to none is not followed until ffmpeg next starts. A run that starts at a keyframe which states nothing may lose its first slot of video.

**Test.** `TestAKeyframeThatStatesNoShapeOrColourChangesNoLook` covers the rule alone. The tester's script failed on real processes before, and passes now.
