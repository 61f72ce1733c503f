package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

// This file is for a packager that has no catalog: between its upgrade and the import, or on a borrowed share.

// importWithin is how long that may last before the packager reports that expiry waits.
const importWithin = 10 * time.Minute

// readOldRecord reads what an earlier release noted of the archive's retentions and holds, unless that is known or not needed.
func (t *session) readOldRecord(ctx context.Context) error {
	if t.catalog().Known() || t.oldRecord.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	record, err := upgrade.ReadRecord(ctx, t.writer.Store, t.writer.Claim)
	if err != nil {
		return fmt.Errorf("its retention is not known: %w", err)
	}
	t.oldRecord.Store(&record)
	return nil
}

// readOldMark is readOldRecord for how far that release had expired the channel.
func (d *channelWorker) readOldMark(ctx context.Context, ch *config.Channel) error {
	if d.catalog().Known() || d.oldMark.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	mark, err := upgrade.ExpiredBelow(ctx, d.writer.Own, ch)
	if err == nil {
		d.oldMark.Store(&mark)
	}
	return err
}

// interimTerms has no duty until both have been read, and a recorded slot has shown the time. Before that, all that has expired would seem owed.
func (d *channelWorker) interimTerms() catalog.Terms {
	record, mark := d.oldRecord.Load(), d.oldMark.Load()
	if record == nil || mark == nil || d.newest.Load() == 0 {
		return catalog.Terms{}
	}
	region, _ := regionOf(d.config.Current(), d.packager)
	present := min(catalog.At(timeline.Certain()), catalog.Time(d.newest.Load()))
	return record.Interim(d.grid(d.channel.Load()), region, present, *mark)
}

// answerRemembered gives the import what an earlier release kept in the data folder. A file that is missing or damaged says nothing,
// as it did to that release.
func (a *Archive) answerRemembered(w http.ResponseWriter, _ *http.Request) {
	var account upgrade.Account
	if a.reachPath != "" {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(a.reachPath), upgrade.RememberedFile))
		if json.Unmarshal(text, &account) != nil {
			account = upgrade.Account{}
		}
	}
	mtls.Reply(w, account)
}
