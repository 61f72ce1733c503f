package claim

import (
	"context"

	"lockstep/internal/archive/blob"
)

// Account is what one archive was last known to record. It is kept outside that archive, to outlast it and to speak for it while it is away.
type Account struct {
	ID ID `json:"id"` // 0 if nothing is known
	Record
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
