# An encoder that restarted while its programme or sound was away could take another

**Found by** the model that wrote the choice of streams, by reading it.

**How it shows.** A channel names no `program`, and its feed has come to carry only another programme. The encoders that are running make nothing, which is right.
One that restarts takes the only programme there is, and its copies are published, since no other site has any. A track with no `pid` does the same with a sound that is labelled as its own was.

**Cause.** Which programme and which streams a channel opened with was known only to the encoders that saw it open.

**Fix.** An encoder that has made a slot tells its store the programme, each track's PID and the streams listed beside them. The voters record that with the anchors.
An encoder reads nothing until its store has answered, and then chooses as one would that had never stopped (`transcoder/selection.go`). The record has a digest of the input's
addresses, so it does not bind a feed that the operator has replaced.

**Test.** `TestARestartedEncoderTakesNoOtherProgrammeOrSound`, `TestAReaderThatRestartsTakesNoOtherProgramme`.
