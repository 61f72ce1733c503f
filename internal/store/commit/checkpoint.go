package commit

import (
	"slices"
	"time"

	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/space"
	"lockstep/internal/store/statelog"
)

// A checkpoint takes one of two ways to the disk. One that is due is the next write, and votes wait for it: that is for a start,
// and for a store or a channel that must disown its records. All others are drafts, which the host writes beside the log.

// ledgerPiece is the size of the pieces in which outcomes are kept for the ledger, so that none is copied again as they grow.
const ledgerPiece = 64 << 10

// draft is a checkpoint that the host has been given, and that has yet to replace the log.
type draft struct {
	switchDue bool
	freed     []medialog.Location // copies that only its snapshot drops
}

// KeepInLedger has the next checkpoint move a record of the log to its ledger file. Snapshots leave outcomes out.
// It returns where the record will end among that file's.
func (g *Group) KeepInLedger(record []byte) (end int64) {
	last := len(g.ledger) - 1
	if last < 0 || len(g.ledger[last])+len(record) > cap(g.ledger[last]) {
		g.ledger, last = append(g.ledger, make([]byte, 0, ledgerPiece)), last+1
	}
	g.ledger[last] = append(g.ledger[last], record...)
	g.ledgerSize += int64(len(record))
	return g.ledgerSize
}

// IsInPlace reports whether the checkpoint with that ledger file is known to have replaced the log.
func (g *Group) IsInPlace(ledger uint32) bool { return ledger < g.inPlaceBelow }

// CloseLedger returns a checkpoint that lacks only its snapshot, and starts the next ledger. keep names the earlier ones that are still needed.
func (g *Group) CloseLedger(keep []uint32) *statelog.Draft {
	d := &statelog.Draft{Number: g.LedgerNumber, Ledger: g.ledger, Keep: keep}
	g.ledger, g.ledgerSize, g.LedgerNumber = nil, 0, g.LedgerNumber+1
	return d
}

// Outgrown reports whether the log is long enough to be worth a checkpoint.
func (g *Group) Outgrown(room *space.Room) bool {
	if room.Urgent { // the last room is counted in media files, and the log must not grow into it
		return g.Logged > min(policy.CheckpointAfter, int(room.FileSize/4))+2*g.snapshot
	}
	return g.Logged > policy.CheckpointAfter+4*g.snapshot
}

// BeginCheckpoint is Begin for a write that replaces the log. The snapshot stands for the batch's records.
func (g *Group) BeginCheckpoint(d *statelog.Draft, stamp witness.Stamp, now time.Duration) statelog.Write {
	w := d.AtOnce()
	g.CheckpointDue, g.Logged, g.snapshot = false, 0, len(w.Records)
	g.endDraft()
	g.begin(stamp, now)
	return w
}

// BeginDraft is Begin for a write that also hands the host a draft, which finish returns. Copies that finish frees stay
// until the draft has replaced the log.
func (g *Group) BeginDraft(finish func() *statelog.Draft, stamp witness.Stamp, now time.Duration) statelog.Write {
	recorded := len(g.next.Freed)
	d := finish()
	held := slices.Clone(g.next.Freed[recorded:])
	g.next.Freed = g.next.Freed[:recorded]
	w := g.Begin(stamp, now)
	w.Draft, g.draft, g.Logged, g.snapshot = d, &draft{freed: held}, 0, 0
	for _, piece := range d.Snapshot {
		g.snapshot += len(piece)
	}
	return w
}

// HasDraft reports whether the host has one that has yet to replace the log.
func (g *Group) HasDraft() bool { return g.draft != nil }

// SwitchToDraft has the next write put the host's draft, if it has one, in place of the log. It must come before any record
// of LedgerNumber is saved: the draft has raised that, and the old log would be misread with it.
func (g *Group) SwitchToDraft() {
	if g.draft != nil {
		g.draft.switchDue = true
	}
}

func (g *Group) switchDue() bool { return g.draft != nil && g.draft.switchDue }

// endDraft is called for the write that puts a checkpoint in place.
func (g *Group) endDraft() {
	g.placingBelow = g.LedgerNumber
	if g.draft != nil {
		g.next.Freed, g.draft = append(g.next.Freed, g.draft.freed...), nil
	}
}
