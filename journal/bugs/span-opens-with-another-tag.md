# A playlist that starts with an archive span may open with another tag than live gave (open)

**Found by** a model that read the limits, and saw that this one can be avoided.

**Cause.** A segment's `CUE` tags follow from the segment before too. A `start=` playlist that begins exactly with an archive span goes by its first segment alone. The two differ only if a cue reached the stores just as they voted on that slot.
The playlist's tags pair up and never change.

**Why it is open.** Reading the span before would give the right tag only until retention or a hold deletes that span, and the URL must keep its bytes: `TestARecordingKeepsItsBytesWhenTheSpanBeforeItIsDeleted`.
So each span's index needs a copy of the cues before it, or archives must keep one span more. [Breaks from neighbours](../breaks-from-neighbours.md) has both.

**Test.** `TestAPlaylistThatStartsWithASpanHasTheTagsThatLiveGave` is marked.
