package uploadernode

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// runUploader runs an encoder of a feed for a minute, in which its store takes no media. It returns what was sent.
func (r *clientRig) runUploader(folder disk.Folder, makes uploader.Chunks) (sent []uploader.Part) {
	saved, err := spool.Open(folder, func() (int64, error) { return 1 << 40, nil })
	rig.Must(r.t, err)
	u := &uploader.Uploader{Options: uploader.Options{
		Spool: saved, Send: func(p uploader.Part) { sent = append(sent, p) }, Failed: func(*uploader.Upload, int, string) {},
	}}
	cfg := *r.cluster.Channels[0]
	cfg.Feed = new(config.Feed)
	ch, answered := u.Open(&cfg), 0
	ch.Route(&cfg, config.Tenures{{Store: r.cluster.Sites[0].Stores[0].Name, To: config.Forever}})
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		ch.SetTime(cfg.Segment.Times(cfg.First+1)+now, true)
		if now == 0 && makes != nil {
			ch.Track(0).SetInit(makes[0])
			ch.Track(0).Put(cfg.First, uploader.Segment{State: uploader.Complete, Body: makes}, now)
		}
		for u.Tick(now); answered < len(sent); answered++ {
			if p := sent[answered]; p.Init {
				u.Answered(p.Upload, http.StatusOK, "", now)
			} else {
				u.Answered(p.Upload, uploader.NoAnswer, "", now)
			}
		}
		_, err := saved.Work(time.UnixMilli(0), nil)
		rig.Must(r.t, err)
	}
	return sent
}

// A store reads a run's uploads under its last init segment, and a spooled body starts with that of an earlier run.
func TestAnUploadFromTheSpoolNamesARunOfItsOwn(t *testing.T) {
	store := &echoStore{}
	r, folder := startClient(t, store), disktest.Memory{}
	r.runUploader(folder, uploader.Chunks{[]byte("old init, "), []byte("media")})
	sent := r.runUploader(folder, nil)
	i := slices.IndexFunc(sent, uploader.Part.FromSpool)
	if i < 0 {
		t.Fatal("nothing is sent from the spool")
	}
	r.mu.Lock()
	r.client.Send(sent[i])
	r.mu.Unlock()
	r.expect(0, "request: old init, media")
	spooled := store.lastRun.Load()

	r.begin(0)("live", true)
	r.expect(0, "request: live")
	if live := store.lastRun.Load(); live != r.client.run || spooled == live || spooled == "" {
		t.Errorf("the run %q sends live media as %q, and spooled media as %q", r.client.run, live, spooled)
	}
}
