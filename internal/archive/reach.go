package archive

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/base/disk"
	"lockstep/internal/cluster/mtls"
	"lockstep/internal/media/timeline"
)

const saveReachEvery = time.Second

// reachFile is a claim.Reach in the packager's data folder. It names the cluster, since a folder may be left from another.
type reachFile struct {
	Cluster string      `json:"cluster"`
	Reach   claim.Reach `json:"reach"`
}

// loadReach reads what an earlier run kept in a data folder. A packager that has lost that is one witness fewer.
func (a *Archive) loadReach(dir string) {
	var file reachFile
	if dir != "" {
		a.reachPath = filepath.Join(dir, "reach.json")
		text, err := os.ReadFile(a.reachPath)
		if err == nil {
			err = json.Unmarshal(text, &file)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.log.Warn("archive: starting without knowing how far it had come", "path", a.reachPath, "cause", err)
		}
	}
	if file.Cluster != a.creds.ClusterID() {
		file.Reach = nil
	}
	a.reach.Store(&file.Reach)
}

// keepReach raises the reach as recording goes on, and saves it, until ctx ends and once more then.
func (a *Archive) keepReach(ctx context.Context) {
	saved := *a.reach.Load()
	save := func() {
		reach := a.raisedReach()
		if a.reach.Store(&reach); a.reachPath == "" || maps.Equal(reach, saved) {
			return
		}
		text, err := json.Marshal(reachFile{a.creds.ClusterID(), reach})
		if err == nil {
			err = disk.WriteFile(a.reachPath, text, 0o640)
		}
		if err != nil {
			a.complain("how far it has come cannot be saved", err)
			return
		}
		saved = reach
	}
	timeline.Every(ctx, saveReachEvery, save)
	save()
}

// raisedReach adds what the duties know now. It drops a channel only when that has surely left the cluster file.
func (a *Archive) raisedReach() claim.Reach {
	was, reach := *a.reach.Load(), claim.Reach{}
	maps.Copy(reach, was)
	if t := a.stint.Load(); t != nil {
		for _, d := range *t.duties.Load() {
			ch := d.channel.Load()
			if extent, ok := d.recorder.Extent(); ok && extent.End > ch.First {
				key := claim.ReachKey(ch)
				reach[key] = max(reach[key], extent.End)
			}
		}
	}
	if channels := a.config.Current().Channels; len(reach) > len(was) && a.confirmed() {
		named := map[string]bool{}
		for _, ch := range channels {
			named[claim.ReachKey(ch)] = true
		}
		maps.DeleteFunc(reach, func(key string, _ timeline.Slot) bool { return !named[key] })
	}
	return reach
}

func (a *Archive) answerReach(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, a.raisedReach()) }
