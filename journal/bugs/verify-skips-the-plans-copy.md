# `archive verify` passed a damaged copy of the plan, and left archived channels out with no quorum

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** It exited 0 with the image in `_control` cut short. With two stores down, it exited 0 and did not mention an archived match that had a damaged file.

**Cause.** It read no image, and only a member with a quorum lists the archived channels.

**Fix.** Unless it is given channels, it loads the image as `recover` would. With no quorum, it also verifies the channels that only the image names.

**Cost.** None that we know of.

**Test.** `TestAnArchivesImageNamesItsChannelsUnlessItIsCutShort` covers the reading. The command itself was checked once on real processes for each form.
