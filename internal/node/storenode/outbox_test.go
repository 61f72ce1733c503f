package storenode

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// round repeats what waits, and returns the bodies that were tried. Those in answers fail.
func round(o *outbox, notBefore int64, answers map[string]error) string {
	var tried []string
	o.repeat(time.Unix(notBefore, 0), func(h handover) error {
		tried = append(tried, string(h.body))
		return answers[string(h.body)]
	})
	return strings.Join(tried, " ")
}

func TestAHandoverIsRepeatedAfterItsSendersRestart(t *testing.T) {
	data, ch := t.TempDir(), &config.Channel{Name: "news", Tracks: []config.Track{{Name: "360p"}}}
	h, busy := ingestHost{&node{}}, new(intake)
	busy.handovers.Store(maxHandovers) // so that there is no first try
	h.lineup.Store(&lineup{channels: map[string]channel{ch.Name: {Channel: ch, intakes: []*intake{busy}}}})
	h.outbox.open(data)
	must(0, h.HandOver("heir", store.Ref{Channel: ch, Slot: 7}, "A", []byte("frames")))
	if got := round(&h.outbox, 0, map[string]error{"frames": errors.New("down")}); got != "frames" {
		t.Errorf("before the restart it tries %q", got)
	}
	var restarted outbox
	restarted.open(data)
	var sent []string
	restarted.repeat(time.Time{}, func(h handover) error { sent = append(sent, h.to, h.path, h.run, string(h.body)); return nil })
	if !slices.Equal(sent, []string{"heir", "news/360p", "A", "frames"}) || len(must(os.ReadDir(restarted.dir))) != 0 {
		t.Errorf("it sends %q, and leaves %v", sent, must(os.ReadDir(restarted.dir)))
	}
}

func TestAHandoverWaitsUntilItIsTakenRefusedOrExpired(t *testing.T) {
	var o outbox
	o.open(t.TempDir())
	// A body is its store, its track and its time.
	for _, body := range []string{"ax1", "ax2", "ay3", "ay4", "bx5", "bx6"} {
		h := handover{label{destination{body[:1], body[1:2]}, int64(body[2] - '0')}, "A", []byte(body)}
		o.settle(must(o.add(h)), h.label, false)
	}
	must(o.add(handover{body: []byte("in its first try")}))
	down, later, never := errors.New("down"), refuse(http.StatusServiceUnavailable, "early"), refuse(http.StatusBadRequest, "too late")
	for i, c := range []struct {
		notBefore int64
		answers   map[string]error
		want      string
	}{
		{0, map[string]error{"ax1": down, "bx5": down}, "ax1 bx5"},
		{0, map[string]error{"ax1": later, "ay3": never, "bx6": down}, "ax1 ay3 ay4 bx5 bx6"},
		{2, nil, "ax2 bx6"},
		{0, nil, ""},
	} {
		if got := round(&o, c.notBefore, c.answers); got != c.want {
			t.Errorf("round %d tries %q; want %q", i, got, c.want)
		}
	}
	if files := must(os.ReadDir(o.dir)); len(files) != 1 {
		t.Errorf("it leaves %v", files)
	}
}

func FuzzOutboxFile(f *testing.F) {
	f.Add([]byte("\x01\x02\x01a\x01x\x01A\x02hi"))
	f.Fuzz(func(t *testing.T, file []byte) {
		data := t.TempDir()
		must(0, os.Mkdir(filepath.Join(data, "handovers"), 0o700))
		must(0, os.WriteFile(filepath.Join(data, "handovers", "1"), file, 0o600))
		var o outbox
		o.open(data)
		h := handover{body: []byte("sound")}
		o.settle(must(o.add(h)), h.label, false)
		if got := round(&o, 0, nil); !strings.HasSuffix(got, "sound") {
			t.Errorf("it tries %q", got)
		}
	})
}
