// Package slots is a store's ledger: which slots are open, what was decided of the others, and which copies and init
// segments the disk has for them. It is the only writer of all that, and of the records and file counts that go with it.
//
// A [Book] has channels, a [Channel] has tracks, and each slot of a [Track] is in an open [Range] or in an [Entry] of the
// ledger. A slot's life is three calls:
//
//	sp := t.RangeOf(n)         // it is open
//	t.KeepOpen(sp, copy, true) // the encoder's copy is on disk, and its file is retained
//	t.Enter(n, n+1, choice, …) // it is decided: that copy stays if it was chosen, and any other is freed
//
// In a long outage, the old ranges are folded into pages and leave memory (folded.go).
//
// Nothing here says when to make those calls. A Channel also has what every rule must know of a slot: when it is due, and
// who votes on it. The store's other parts read all that, and this package knows none of them.
//
// What a call brings about is left in three queues, which the store empties: records in the commit batch, messages in the
// peers' outboxes, and due times in the agenda.
package slots
