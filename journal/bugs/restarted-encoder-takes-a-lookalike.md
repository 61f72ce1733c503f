# An encoder that restarts while its programme or sound is away can take another (open)

**Found by** the model that wrote the choice of streams, by reading it.

**How it shows.** A channel names no `program`, and its feed has come to carry only another programme. The encoders that are running make nothing, which is right.
One that restarts takes the only programme there is, and its copies are published, since no other site has any. A track with no `pid` does the same with a sound that is labelled as its own was.

**Cause.** Which programme and which streams a channel opened with is known only to the encoders that saw it open.

**Not fixed.** The store already tells a restarted encoder the formats that the channel is published in. It has to record the programme and the streams too.
Until then, `program` and `pid` state them.

**Test.** `TestAReaderThatRestartsTakesNoOtherProgramme` is marked.
