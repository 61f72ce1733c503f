# Pictures that trailed the sound held another channel's gap for 26 s

**Found by** a model-run test of the first release. A store guessed from late uploads that its encoder had a backlog.

**Fix.** Each track is judged by its own pace. The cost was not measured.

**Test.** `TestATrailingTrackIsPendingUntilItStops`.
