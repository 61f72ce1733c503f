// Package retention decides when a copy may leave a store's disk. A decided copy does so in only three ways:
//
//   - it expires, once enough archives have verified it and the store's retention is over;
//   - the disk is under pressure, and the copy is proved to be held elsewhere;
//   - it is replaced by another copy of the same bytes, which is already durable.
//
// Only the first drops the slot's outcome too. A low watermark says where voting has ended, and is proof of none of them.
//
//	freeable.go   which slots some reports show to be in enough archives; a pure function
//	reports.go    which of a channel's reports count
//	no_catalog.go what stands in for the catalog's terms during an upgrade
//	watermark.go  where the low watermark may rest, and what is kept below it
//	records.go    what the votes log holds of all that
//
// Its types are state machines. They own their state, read no clock and do no I/O: each call takes values, and returns
// what the store must do.
package retention

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// Slots is a set of one channel's slots.
type Slots = span.Set[timeline.Slot]

// below returns every slot below n.
func below(n timeline.Slot) Slots { return span.Range(0, n) }
