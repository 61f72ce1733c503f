package archive

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

// witnessesWithin is how long a packager that starts, or remembers nothing, waits for the other regions before it takes up its archive.
const witnessesWithin = 2 * time.Second

// remembered is the retentions and holds that a packager last knew its region's archive to record. It is kept outside the
// archive, so that neither a restore nor a new place can take a hold or a longer retention away without its notice.
type remembered struct {
	ownership.Account
	Region string `json:"region"`
}

// isOf reports whether anything is remembered that a region inherits. A name that has left the cluster file is taken for its earlier one.
func (r remembered) isOf(region string, cluster *config.Cluster) bool {
	return r.ID != 0 && (r.Region == region || !slices.ContainsFunc(cluster.Regions, func(other config.Region) bool { return other.Name == r.Region }))
}

// loadRemembered reads what an earlier run kept in a data folder.
func (a *Archive) loadRemembered(dir string) {
	if dir == "" {
		return
	}
	a.rememberedPath = filepath.Join(dir, "terms.json")
	text, err := os.ReadFile(a.rememberedPath)
	if err == nil {
		err = json.Unmarshal(text, &a.remembered)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("archive: starting without knowing which retentions and holds it had", "path", a.rememberedPath, "cause", err)
		a.remembered = remembered{}
	}
	a.saved = a.remembered
}

// askWitnesses has a packager take what the other regions have noted of its region's archive, since its data folder may be empty or old.
// It comes before a session, since they note whatever they find once the archive is served. id is the archive's, if it is claimed.
// It reports whether the region's past is known: it is remembered, or there are other regions and all say that it has none.
func (a *Archive) askWitnesses(ctx context.Context, cluster *config.Cluster, region string, id ownership.ID) (known bool) {
	remembers := a.remembered.isOf(region, cluster)
	if remembers && a.askedWitnesses {
		return true
	}
	a.askedWitnesses = true
	ctx, cancel := context.WithTimeout(ctx, witnessesWithin)
	defer cancel()
	accounts, _ := reader.Each(ctx, a.otherRegions(), func(ctx context.Context, s *reader.Reader) (ownership.Account, error) {
		account, err := ownership.ReadAccount(ctx, s, region)
		if errors.Is(err, blob.ErrNotFound) {
			return ownership.Account{}, nil
		}
		return account, err
	})
	var best ownership.Account
	for _, other := range cluster.Regions {
		switch account := accounts[other.Name]; {
		case account.ID == 0:
		case remembers:
			a.remembered.Account = a.remembered.CaughtUp(account)
		case account.ID == best.ID:
			best.Record = best.Then(account.Record)
		case best.ID == 0 || account.ID == id:
			best = account
		}
	}
	if best.ID != 0 {
		a.remembered = remembered{best, region}
	}
	return remembers || best.ID != 0 || len(accounts) > 0 && len(accounts) == len(cluster.Regions)-1
}

// recall returns what the archive records, and what is in force: the same, but for what a restore has undone.
func (t *session) recall(ctx context.Context) (found, inForce ownership.Record, err error) {
	if found, err = t.writer.Claim.Record(ctx, t.writer.Store); err != nil {
		return found, found, err
	}
	if inForce = found; t.remembered.ID == t.writer.Claim.ID {
		inForce = t.remembered.Then(found)
	} else if t.remembered.isOf(t.region.Name, t.config.Current()) {
		inForce = t.remembered.Inherited(found)
	}
	t.remember(inForce)
	t.confirmations.Store(&inForce.Confirmed)
	return found, inForce, nil
}

func (t *session) remember(record ownership.Record) {
	if len(record.Channels) == 0 {
		record.Channels = nil
	}
	next := remembered{ownership.Account{ID: t.writer.Claim.ID, Record: record}, t.region.Name}
	if t.remembered = next; reflect.DeepEqual(next, t.saved) || t.rememberedPath == "" {
		return
	}
	text, err := json.Marshal(next)
	if err == nil {
		err = disk.WriteFile(t.rememberedPath, text, 0o640)
	}
	if err != nil {
		t.complain("its retentions and holds cannot be saved in the data folder", err)
	} else {
		t.saved = next
	}
}
