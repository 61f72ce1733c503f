package local

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func saved(t *testing.T, plan Plan) *config.Cluster {
	t.Helper()
	c, err := Generate(plan)
	must(t, err)
	c, err = Save(FileIn(plan.Dir), c)
	must(t, err)
	return c
}

func TestFourHundredChannelsAreTheReferenceLoad(t *testing.T) {
	c := saved(t, Plan{Layout: Loopback(Size{}), Dir: t.TempDir(), Port: 8000, Channels: 400, BitrateScale: 1, Start: time.Now()})
	mix, bits := map[string]int{}, int64(0)
	for _, ch := range c.Channels {
		mix[ch.Tracks[0].Grid.Rate.String()+" "+ch.Tracks[4].Grid.Rate.String()]++
		for _, track := range ch.Tracks {
			bits += track.Bitrate
		}
	}
	if got := fmt.Sprint(mix); got != "map[25 25:40 30000/1001 30000/1001:120 50 50:80 60000/1001 30000/1001:160]" || bits != 400*16_028_000 {
		t.Errorf("%s at %d bit/s", got, bits)
	}
}

func TestTheLargestLoopbackClusterFitsItsPorts(t *testing.T) {
	_, err := Generate(Plan{Layout: Loopback(Size{}.For(config.MaxChannels)), Port: 8000})
	must(t, err)
	if _, err := Generate(Plan{Layout: Loopback(Size{}), Port: 65530}); err == nil {
		t.Error("ports past 65535 were handed out")
	}
}

func TestMovedPortsAreThoseOfANewCluster(t *testing.T) {
	folder, err := OpenFolder(t.TempDir())
	must(t, err)
	defer folder.Close()
	plan := Plan{Layout: Loopback(Size{Stores: 2}), Dir: folder.Dir, Port: 8000, Channels: 1, BitrateScale: 1, Start: time.Now()}
	moved, err := folder.MovePorts(saved(t, plan), 9000)
	must(t, err)
	plan.Port = 9000
	if got, want := config.Marshal(moved), config.Marshal(saved(t, plan)); string(got) != string(want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	if _, err := OpenFolder(folder.Dir); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second cluster in one folder: %v", err)
	}
}

func TestLayoutFromListsOfHosts(t *testing.T) {
	stores, packagers := []string{"a=a1,a2", "b=b1 b1", "c=c1"}, []string{"north=n1"}
	layout, err := ParseLayout("s", stores, []string{"c=c2"}, packagers)
	must(t, err)
	if got := fmt.Sprint(layout); got != "{s [{a [a1 a2] [a1 a2] false} {b [b1 b1] [b1 b1] false} {c [c2] [c1] false}] [{north [n1]}] 0 0}" {
		t.Error(got)
	}
	layout, err = ParseLayout("", stores, nil, packagers)
	must(t, err)
	c := saved(t, Plan{Layout: layout, Dir: t.TempDir(), Port: 7100, Channels: 1, BitrateScale: 1, Start: time.Now()})
	if b := c.Sites[1].Stores; !c.Channels[0].External || len(c.Nodes()) != 6 || b[0].Address != "b1:7101" || b[1].Listen != ":7102" {
		t.Errorf("%s", config.Marshal(c))
	}
	for cause, lists := range map[string][3][]string{
		"exactly 3 sites":        {stores[:2], nil, packagers},
		"at least one region":    {stores, nil, nil},
		"encoders and no stores": {stores, {"d=d1"}, packagers},
		`found "north"`:          {stores, nil, {"north"}},
	} {
		if _, err := ParseLayout("s", lists[0], lists[1], lists[2]); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestEncodersOfFeedsNeedNoSource(t *testing.T) {
	layout, err := ParseLayout("", []string{"a=a1", "b=b1", "c=c1"}, []string{"a=a2", "b=b2", "c=c2"}, []string{"north=n1"})
	must(t, err)
	c := saved(t, Plan{Layout: layout, Dir: t.TempDir(), Port: 7100})
	if len(c.Nodes()) != 7 || c.NodeNamed("b-encoder-1").Role != "encoder" {
		t.Errorf("%s", config.Marshal(c))
	}
}

// An emptied store must stay unformatted, or it would vote again on slots that it has forgotten.
func TestOnlyAWhollyNewClusterIsFormatted(t *testing.T) {
	dir := t.TempDir()
	cfg := saved(t, Plan{Layout: Loopback(Size{}), Dir: dir, Port: 8000})
	failing := New(cfg, Options{Binary: "false", Logs: dir, File: OneFile(FileIn(dir))})
	if err := failing.Prepare(); err == nil || !strings.Contains(err.Error(), "formatting") {
		t.Fatalf("a new cluster was not formatted: %v", err)
	}
	must(t, os.MkdirAll(filepath.Join(cfg.Regions[3].Archive.Dir, "ch001"), 0o755))
	must(t, failing.Prepare())
}

func TestAClusterWithRecordingsInABucketIsNotFormatted(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = xml.NewEncoder(w).Encode(ListBucketResult{Key: r.URL.Query().Get("prefix") + "0"})
	}))
	defer bucket.Close()
	dir := t.TempDir()
	cfg := saved(t, Plan{Layout: Loopback(Size{}), Dir: dir, Port: 8000, Channels: 1, BitrateScale: 1, Start: time.Now()})
	must(t, pki.Issue(cfg.Credentials, cfg))
	cfg.Regions[0].Archive = config.Archive{S3: &config.S3{Endpoint: bucket.URL, Region: "here", Bucket: "recordings"}}
	must(t, New(cfg, Options{Binary: "false", Logs: dir, File: OneFile(FileIn(dir))}).Prepare())
}

// ListBucketResult is S3's answer, with one object.
type ListBucketResult struct {
	Key string `xml:"Contents>Key"`
}

func TestAFolderThatWasRenamedResumesInItsNewPlace(t *testing.T) {
	top := t.TempDir()
	was, is := filepath.Join(top, "first"), filepath.Join(top, "second")
	cfg := saved(t, Plan{Layout: Loopback(Size{}), Dir: was, Port: 8000})
	must(t, pki.Issue(cfg.Credentials, cfg))
	must(t, os.Rename(was, is))
	cfg, err := config.Load(FileIn(is))
	must(t, err)
	_, err = (&Folder{Dir: is}).Rebase(cfg)
	must(t, err)
	if text, err := os.ReadFile(FileIn(is)); err != nil || strings.Contains(string(text), was) || !strings.Contains(string(text), is) {
		t.Fatalf("the file is %s (%v)", text, err)
	}
}

func TestProcessReportsItsEndAndStartsAgain(t *testing.T) {
	p := &Process{Node: config.Node{Name: "node"}, Argv: []string{"sh", "-c", "echo no disk; exit 3"}, Log: filepath.Join(t.TempDir(), "node.log")}
	must(t, p.Start())
	p.Wait()
	if err := p.Failure(); err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.HasSuffix(err.Error(), "no disk") {
		t.Errorf("the failure reads: %v", err)
	}
	p.Argv = []string{"sleep", "60"}
	must(t, p.Start())
	if !p.Running() || p.Failure() != nil {
		t.Error("it did not start again")
	}
	if p.Stop(); p.Running() {
		t.Error("it did not stop")
	}
}

func TestGapsDoNotCountAsLive(t *testing.T) {
	const head, media, gap = "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:70\n", "#EXTINF:2,\n1.m4s\n", "#EXT-X-GAP\n#EXTINF:2,\n2.m4s\n"
	for playlist, want := range map[string]int64{head: -1, head + gap: -1, head + media + gap: 70, head + media + gap + media: 72} {
		if got := newestMedia(strings.NewReader(playlist)); got != want {
			t.Errorf("%q gives %d", playlist, got)
		}
	}
}
