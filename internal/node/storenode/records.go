package storenode

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

const (
	recordsPath = "/recover/records"
	// recordsPerCall keeps a call to a megabyte or two with keys, however many channels there are.
	recordsPerCall = 40
)

// RecallRecords gives a store the archives' presentation records, ahead of a recovery.
func (c Client) RecallRecords(ctx context.Context, records []store.ArchivedRecord) error {
	for some := range slices.Chunk(records, recordsPerCall) {
		body, err := json.Marshal(some)
		if err != nil {
			return err
		}
		_, err = c.call(ctx, http.MethodPost, recordsPath, body)
		if err != nil {
			return err
		}
	}
	return nil
}

// serveRecords answers with the store's Status. The order to recover, which follows, waits for the disk.
func (n *node) serveRecords(w http.ResponseWriter, r *http.Request) {
	var records []store.ArchivedRecord
	err := json.NewDecoder(io.LimitReader(r.Body, config.MaxFileBytes)).Decode(&records)
	if err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected channels' presentation records: %v", err))
		return
	}
	n.voter.current().tell(func(core *store.Store, now timeline.Instant) { core.RecallRecords(records, now) })
	mtls.Reply(w, n.status())
}
