# An ended channel's live manifests listed expired segments for ever

**Found by** a model-run test of the operator's tools. They answered 200, and each segment in them 410.

**Cause.** Only manifests with `start=` asked how far retention had come. A live window is too young to expire, unless its channel has ended.

**Fix.** The last window of an ended channel asks too, and answers 410 whole. A packager that starts after that answers 404, as before.

**Wrong guess.** That it could ask from the moment of the end. With a retention shorter than the window, a second test's viewers then never got the last slot. It waits for a window's length, as the MPD does before it turns static.

**Cost.** Such a request may wait up to half a second for the archives, once in 3 s.

**Test.** `TestAnEndedChannelsLiveManifestsAreGoneOnceTheyWouldListAnExpiredSlot`.
