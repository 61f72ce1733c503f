# A viewer that read slowly and steadily was reset as stalled

A model-run test of the released build slowed a fast connection to 400 kbit/s, and it was cut off after 24 s.

**Cause.** Only an accepted write counted as progress. The kernel takes another only when a third of a buffer of some megabytes is
free.

**Fix.** When a connection or an HTTP/2 stream has been quiet for an eighth of the limit, the sweep asks the kernel whether the
viewer has acknowledged more. The `net/http` server of other systems still wants 256 KiB in 15 s.

**Cost.** One system call for each quiet connection in each sweep. A viewer that has stopped is dropped up to 2 s later.

**Test.** `TestAViewerWhoReadsSlowlyIsNotTakenForStalled`
