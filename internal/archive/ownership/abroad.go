package ownership

import (
	"context"

	"lockstep/internal/archive/blob"
)

// Account is what one archive was last known to record. It is kept outside that archive, to outlast it and to speak for it while it is away.
type Account struct {
	ID ID `json:"id"` // 0 if nothing is known
	Record
}

// CaughtUp returns the account with what a witness has seen since. A witness may be behind too, so only a later revision counts.
func (a Account) CaughtUp(witness Account) Account {
	laterOwn, laterTerms := witness.OwnRevision > a.OwnRevision, witness.TermsRevision > a.TermsRevision
	next := witness.Record
	if witness.ID != a.ID {
		next = a.Inherited(next)
	}
	if laterOwn {
		a.Own, a.OwnRevision = next.Own, next.OwnRevision
	}
	if laterTerms {
		a.Channels, a.TermsRevision, a.Confirmed = next.Channels, next.TermsRevision, a.Confirmed.with(next.Confirmed)
	}
	return a
}

func accountKey(region string) string { return Dir + "/abroad/" + region + ".json" }

// ReadAccount returns what an archive has noted of another region's.
func ReadAccount(ctx context.Context, r blob.Reader, region string) (account Account, err error) {
	err = readNote(ctx, r, accountKey(region), &account)
	return account, err
}

// NoteAccount changes what ReadAccount returns.
func NoteAccount(ctx context.Context, store blob.Store, region string, account Account) error {
	return writeNote(ctx, store.Replace, accountKey(region), account)
}
