package storenode

import (
	"cmp"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

// loanDraft gathers in memory an upload that the disk has refused, so that the core can lend it to the other sites.
// The adapter bounds its size. The encoder is refused all the same, and so keeps its copy.
type loanDraft struct {
	voter   *voter // a loan binds nothing, so it goes to whichever incarnation runs when it is complete
	ref     store.Ref
	refusal error
	body    []byte
}

// openLoan returns the refusal unless the core has a use for the copy.
func (h ingestHost) openLoan(ref store.Ref, refusal error) (ingest.Draft, error) {
	if !h.mayLend(ref) {
		return nil, refusal
	}
	return &loanDraft{voter: h.voter, ref: ref, refusal: refusal}, nil
}

func (n *node) mayLend(ref store.Ref) (wanted bool) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { wanted = core.MayLend(ref) })
	return wanted
}

// goOnInMemory takes the result of a write to the disk, and returns it unless the upload may yet be lent.
func (u *upload) goOnInMemory(err error) error {
	if err == nil || !u.node.mayLend(u.ref) {
		return err
	}
	u.refusal, u.inMemory = err, true
	return nil
}

// lendingOnFailure returns a done that first lends a copy which could not be saved. One whose sync is stuck is lent
// meanwhile, since the other sites will not wait to hear how that ends.
func (u *upload) lendingOnFailure(c ingest.Copy, done func(store.Location, error)) func(store.Location, error) {
	stuck := time.AfterFunc(policy.StuckWrite, func() { _ = u.lend(c) })
	return func(at store.Location, err error) {
		if stuck.Stop(); err != nil {
			err = cmp.Or(u.lend(c), err)
		}
		done(at, err)
	}
}

// lend gives the core a complete upload's bytes, if it has a use for them, and returns any refusal of its own.
// Any goroutine may call it. Whoever fetches the bytes checks their digest.
func (u *upload) lend(c ingest.Copy) error {
	u.drafts.mu.Lock()
	made := u.progress
	u.drafts.mu.Unlock()
	if made.digest.IsZero() || !u.node.mayLend(u.ref) {
		return nil
	}
	loan := loanDraft{voter: u.node.voter, ref: u.ref, body: make([]byte, made.readable)}
	var refusal error
	if u.readAt(loan.body, 0) == nil {
		c.Value.Digest = made.digest
		loan.Save(c, func(_ store.Location, err error) { refusal = err })
	}
	return refusal
}

func (d *loanDraft) Write(p []byte) error {
	d.body = append(d.body, p...)
	return nil
}

func (d *loanDraft) Save(c ingest.Copy, done func(store.Location, error)) {
	answer := d.refusal
	d.voter.current().tell(func(core *store.Store, now timeline.Instant) {
		answer = cmp.Or(core.Lend(d.ref, store.Loan{Value: c.Value, Flawed: c.Flaws != 0, Body: d.body}, c.Init, now), answer)
	})
	done(store.Location{}, answer)
}

func (*loanDraft) Pause() error { return nil }
func (d *loanDraft) Close()     { d.body = nil }

// loanOf returns a copy that the core keeps in memory, or nil.
func (n *node) loanOf(wanted found) (body []byte) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { body, _ = core.Lent(wanted.ref, wanted.want) })
	return body
}
