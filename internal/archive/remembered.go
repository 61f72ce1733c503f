package archive

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"lockstep/internal/archive/claim"
	"lockstep/internal/base/disk"
)

// remembered is the retentions and holds that a packager last knew an archive to record. It is kept outside the archive,
// so that a restore cannot take a hold or a longer retention away without its notice.
type remembered struct {
	ID    claim.ID `json:"id"`
	Place string   `json:"place"` // a later claim of the same place inherits the record; an archive that has moved does not
	claim.Record
}

// place names the folder or prefix that the archive is in.
func (t *stint) place() string {
	if s3 := t.region.Archive.S3; s3 != nil {
		return strings.Join([]string{s3.Endpoint, s3.Bucket, s3.Prefix}, "/")
	}
	return t.region.Archive.Dir
}

// loadRemembered reads what an earlier run kept in a data folder. Without that, a packager has only the archive's word.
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
}

// recall returns what the archive records, and what is in force: the same, but for what a restore has undone.
func (t *stint) recall(ctx context.Context) (found, inForce claim.Record, err error) {
	if found, err = t.writer.Claim.Record(ctx, t.writer.Store); err != nil {
		return found, found, err
	}
	if inForce = found; t.remembered.ID == t.writer.Claim.ID {
		inForce = t.remembered.Then(found)
	} else if t.remembered.Place == t.place() {
		inForce = t.remembered.Inherited(found)
	}
	t.remember(inForce)
	return found, inForce, nil
}

func (t *stint) remember(record claim.Record) {
	if len(record.Channels) == 0 {
		record.Channels = nil
	}
	next := remembered{t.writer.Claim.ID, t.place(), record}
	changed := !reflect.DeepEqual(next, t.remembered)
	if t.remembered = next; !changed || t.rememberedPath == "" {
		return
	}
	text, err := json.Marshal(next)
	if err == nil {
		err = disk.WriteFile(t.rememberedPath, text, 0o640)
	}
	if err != nil {
		t.complain("its retentions and holds cannot be saved in the data folder", err)
	}
}
