// Package retention decides when a copy may leave a store's disk. A decided copy does so in only four ways:
//
//   - it expires, once enough archives have verified it and the store's retention is over;
//   - the disk is under pressure, and the copy is proved to be held elsewhere;
//   - it is replaced by another copy of the same bytes, which is already durable;
//   - it has been taken down.
//
// Only the first drops the slot's outcome too. A low watermark says where voting has ended, and is proof of none of them.
//
//	reports.go    which of a channel's reports count; package holdings says what they prove
//	statement.go  what the store tells the control log and the operator's tools that it still keeps
//	no_catalog.go what stands in for the catalog's terms during an upgrade
//	kept.go       where the low watermark may rest, and what is kept below it
//	records.go    what the votes log holds of all that
//	watermark.go  expiry
//	shed.go       what a disk under pressure gives up, and departure.go how it asks its peers first
//	emptying.go   which copies are moved, so that whole files come free
//	erasure.go    how a takedown's bytes leave the disk
//	closing.go    who gets the last of the room, and reserve.go why that is enough
//	fullness.go   whether any two sites have room to save a slot
//
// A [Disk] has a [Channel] for each of the store's. They change the ledger only through package slots, and return whatever else the store must do.
package retention

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
)

// Slots is a set of one channel's slots.
type Slots = span.Set[timeline.Slot]

// below returns every slot below n.
func below(n timeline.Slot) Slots { return span.Range(0, n) }
