# A playlist that starts with an archive span may open with another tag than live gave (open)

**Found by** a model that read the limits, and saw that this one can be avoided.

**Cause.** A segment's `CUE` tags follow from the segment before too. A `start=` playlist that begins exactly with an archive span goes by its first segment alone. The two differ only if a cue reached the stores just as they voted on that slot.
The playlist's tags pair up and never change.

**Why it is open.** Reading the span before would give the right tag only until retention or a hold deletes that span, and the URL must keep its bytes: `TestARecordingKeepsItsBytesWhenTheSpanBeforeItIsDeleted`.
So each span's index needs a copy of the cues before it, or archives must keep one span more. [Breaks from neighbours](../breaks-from-neighbours.md) has both. A later model looked for a way that changes no format and no URL's bytes, and found none.

| Option | Why not |
|---|---|
| The recorder adds the lead-in to a span's first row, as a short window's first edge has it | An index would no longer be what the stores decided, and regions must write the same bytes. One that has leapt over a span lacks the row. |
| Read the span before only while a playlist is open-ended | That span expires first, and the first tag would then change under a player. |
| Keep one span more | Every hold and retention would keep a minute that it says is deleted, and a span that is lost or given up would take the next one's playlists with it. |
| Live goes by a span's first row alone too | All playlists would agree, but an inserter could miss its `CUE-IN` there, which is worse. |

**Test.** `TestAPlaylistThatStartsWithASpanHasTheTagsThatLiveGave` is marked.
