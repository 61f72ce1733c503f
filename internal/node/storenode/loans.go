package storenode

import (
	"cmp"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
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

// lendingOnFailure returns a done that first lends a copy which could not be saved. Whoever fetches it checks its digest.
func (u *upload) lendingOnFailure(c ingest.Copy, done func(store.Location, error)) func(store.Location, error) {
	return func(at store.Location, err error) {
		if err != nil && u.node.mayLend(u.ref) {
			loan := loanDraft{voter: u.node.voter, ref: u.ref, refusal: err, body: make([]byte, u.size)}
			if u.readAt(loan.body, 0) == nil {
				c.Value.Digest = u.Digest()
				loan.Save(c, done)
				return
			}
		}
		done(at, err)
	}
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
