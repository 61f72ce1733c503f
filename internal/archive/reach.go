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

	"lockstep/internal/archive/ownership"
	"lockstep/internal/base/disk"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const saveReachEvery = time.Second

// loadReach reads what an earlier run kept in a data folder. A packager that has lost that is one witness fewer.
func (a *Archive) loadReach(dir string) {
	var reach ownership.Reach
	if dir != "" {
		a.reachPath = filepath.Join(dir, "reach.json")
		text, err := os.ReadFile(a.reachPath)
		if err == nil {
			err = json.Unmarshal(text, &reach)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.log.Warn("archive: starting without knowing how far it had come", "path", a.reachPath, "cause", err)
			reach = ownership.Reach{}
		}
	}
	if reach.Cluster != a.creds.ClusterID() || reach.Since == 0 {
		reach = ownership.Reach{Cluster: a.creds.ClusterID(), Since: time.Now().Unix()}
	}
	a.reach.Store(&reach)
}

// keepReach raises the reach as recording goes on, and saves it, until ctx ends and once more then.
func (a *Archive) keepReach(ctx context.Context) {
	var saved *ownership.Reach
	save := func() {
		reach := a.raisedReach()
		if a.reach.Store(&reach); a.reachPath == "" || saved != nil && maps.Equal(reach.Below, saved.Below) {
			return
		}
		text, err := json.Marshal(reach)
		if err == nil {
			err = disk.WriteFile(a.reachPath, text, 0o640)
		}
		if saved = &reach; err != nil {
			saved = nil
			// An older note would pass for a whole one.
			a.complain("how far it has come cannot be saved", errors.Join(err, os.RemoveAll(a.reachPath)))
		}
	}
	timeline.Every(ctx, saveReachEvery, save)
	save()
}

// raisedReach adds what the channel workers know now. It drops a channel only when that has surely left the plan.
func (a *Archive) raisedReach() ownership.Reach {
	was, reach := *a.reach.Load(), map[string]timeline.Slot{}
	maps.Copy(reach, was.Below)
	if t := a.session.Load(); t != nil {
		for _, d := range *t.channelWorkers.Load() {
			ch := d.channel.Load()
			if end, ok := d.recorder.End(); ok && end > ch.First {
				key := d.reachKey(ch)
				reach[key] = max(reach[key], end)
			}
		}
	}
	if channels := a.config.Current().Channels; len(reach) > len(was.Below) && a.confirmed() {
		named := map[string]bool{}
		for _, ch := range channels {
			named[ownership.ReachKey(ch)] = true
		}
		maps.DeleteFunc(reach, func(key string, _ timeline.Slot) bool { return !named[key] })
	}
	was.Below = reach
	return was
}

// keyOf is the ReachKey of one plan's channel.
type keyOf struct {
	channel *config.Channel
	key     string
}

// reachKey is ownership.ReachKey, worked out once for each plan.
func (d *channelWorker) reachKey(ch *config.Channel) string {
	last := d.key.Load()
	if last == nil || last.channel != ch {
		last = &keyOf{ch, ownership.ReachKey(ch)}
		d.key.Store(last)
	}
	return last.key
}

func (a *Archive) answerReach(w http.ResponseWriter, _ *http.Request) {
	reach := a.raisedReach()
	reach.Regions = a.catalog().Regions
	mtls.Reply(w, reach)
}
