//go:build system

package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/archive/spread"
	"lockstep/internal/control/api"
	control "lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// The regions' parts. Viewers watch the first, which nothing disturbs.
const (
	watched = iota
	inS3
	away
	crashing
)

const span = 3 // slots of one second

// recording is a cluster with short slots and spans, whose stores free slots as soon as they may.
type recording struct {
	*rig.Cluster
	*viewers
	s3 *seaweed
}

func TestEveryArchiveEndsWholeAndEqualToWhatWasListedLive(t *testing.T) {
	t.Parallel()
	r := &recording{s3: startSeaweed(t)}
	r.Cluster = rig.Start(t, rig.Options{Channels: 3, BitrateScale: 0.1, Size: local.Size{Packagers: 2}, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 12*time.Second, span
		c.Regions[inS3].Archive = config.Archive{S3: r.s3.under("region")}
		for _, ch := range c.Channels {
			start := ch.Start(ch.First)
			ch.Segment = timeline.NewRatio(1, 1)
			ch.First = ch.SlotFrom(start)
		}
	}})
	r.viewers = watch(t, r.Cluster, watched)
	ch := r.Config.Channels[0]
	rig.Eventually(t, 30*time.Second, func() error { return r.archived(t, away, ch, ch.First+span) })
	r.packagers(away).Kill()
	missed := ch.SlotAt(time.Now())
	r.Run("drop", "--sites", strings.Join(local.SiteNames[:], ","), "--channel", ch.Name, "--for", "1500ms")

	r.killInMidWrite(t)
	r.killInMidUpload(t)
	r.disturbObjectStore(t)
	r.awaitFreed(t, ch, missed+span)
	rig.Must(t, r.packagers(away).Start())

	r.Change(func(c *config.Cluster) {
		for _, ch := range c.Channels {
			ch.End = ch.SlotFrom(time.Now().Add(config.MinNotice + 2*time.Second))
		}
	})
	for region := range r.Config.Regions {
		for _, ch := range r.Config.Channels {
			rig.Eventually(t, time.Minute, func() error { return r.archived(t, region, ch, ch.End) })
		}
	}
	time.Sleep(time.Second) // for the viewers' last round

	t.Run("archives equal live", r.testArchivesEqualLive)
	t.Run("objects play", r.testObjectsPlay)
	t.Run("clip", r.testClip)
	t.Run("repair", r.testRepair)
	t.Run("empty packager", r.testEmptyPackager)
}

func (r *recording) packagers(region int) local.Processes {
	return r.Processes.At(r.Config.Regions[region].Name)
}

func (r *recording) backend(t *testing.T, region int) blob.Store {
	backend, err := spread.Open(r.Config.Regions[region].Archive)
	rig.Must(t, err)
	return backend
}

// archived reports whether a region's newest index reaches a slot, with nothing left to copy below it.
func (r *recording) archived(t *testing.T, region int, ch *config.Channel, below timeline.Slot) error {
	keys, err := r.backend(t, region).List(t.Context(), object.Indexes(ch).Dir, "", 1)
	if err != nil || len(keys) == 0 {
		return errors.Join(fmt.Errorf("region %d has no index of %s", region, ch.Name), err)
	}
	b, err := blob.Read(t.Context(), r.backend(t, region), keys[0], 0, object.MaxIndexBytes)
	if err != nil {
		return err
	}
	x, _, err := object.Decode(b)
	if err != nil {
		return err
	}
	if x.To < below {
		return fmt.Errorf("region %d has %s up to slot %d, not %d", region, ch.Name, x.To, below)
	}
	// What lies before its oldest whole span may have expired.
	page, err := spans.List(t.Context(), &reader.Reader{Reader: r.backend(t, region)}, reconcile.Grid{Channel: ch, Span: r.Config.ArchiveSpan}, ch.First)
	from := ch.First
	if ch.RetentionIn(r.Config.Regions[region]) != 0 {
		from = append(page.Whole, below)[0]
	}
	if lacking := reconcile.Range(from, below).Minus(page.Whole); err == nil && len(lacking) > 0 {
		return fmt.Errorf("region %d lacks the slots %v of %s", region, lacking, ch.Name)
	}
	if err == nil && below == ch.End {
		_, err = blob.Read(t.Context(), r.backend(t, region), object.EndKey(ch), 0, 1)
	}
	return err
}

// killInMidWrite kills a region's packagers until three half-written files prove the moment.
func (r *recording) killInMidWrite(t *testing.T) {
	partials := func() int {
		entries, _ := filepath.Glob(filepath.Join(r.Config.Regions[crashing].Archive.Dir, ".partial", "*", "*"))
		return len(entries)
	}
	for left, deadline := 0, time.Now().Add(time.Minute); left < 3; time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d writes were caught half-way", left)
		}
		if partials() > left {
			r.packagers(crashing).Kill()
			left = partials()
			rig.Must(t, r.packagers(crashing).Start())
		}
	}
	r.packagers(crashing)[0].Kill() // and stays dead, so that the other has to take over
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// killInMidUpload kills the packagers when the server has been given half of an object.
func (r *recording) killInMidUpload(t *testing.T) {
	killed := make(chan struct{})
	var once sync.Once
	r.s3.misbehave(func(w http.ResponseWriter, req *http.Request, server http.Handler) {
		if req.Method == http.MethodPut && strings.HasSuffix(req.URL.Path, ".m4s") {
			req.Body = io.NopCloser(io.MultiReader(io.LimitReader(req.Body, req.ContentLength/2), readerFunc(func([]byte) (int, error) {
				once.Do(func() {
					r.packagers(inS3).Kill()
					close(killed)
				})
				return 0, io.ErrUnexpectedEOF
			})))
		}
		server.ServeHTTP(w, req)
	})
	select {
	case <-killed:
	case <-time.After(30 * time.Second):
		t.Fatal("no upload came")
	}
	r.s3.misbehave(nil)
	rig.Must(t, r.packagers(inS3).Start())
}

// disturbObjectStore makes it refuse, then hang, and then be slow and lose answers to writes.
func (r *recording) disturbObjectStore(t *testing.T) {
	var refused, lost atomic.Int32
	r.s3.misbehave(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		refused.Add(1)
		refuse(w, http.StatusServiceUnavailable, "SlowDown")
	})
	time.Sleep(5 * time.Second)
	ch := r.Config.Channels[1]
	rig.Must(t, listing{}.read(t, trackURL(r.Viewers(inS3), ch, 0), "")) // live does not need the archive

	r.s3.misbehave(nil)
	rig.Must(t, r.s3.process.Signal(syscall.SIGSTOP))
	time.Sleep(5 * time.Second)
	r.s3.misbehave(func(w http.ResponseWriter, req *http.Request, server http.Handler) {
		time.Sleep(300 * time.Millisecond)
		if req.Method != http.MethodPut {
			server.ServeHTTP(w, req)
			return
		}
		server.ServeHTTP(httptest.NewRecorder(), req)
		lost.Add(1)
		refuse(w, http.StatusInternalServerError, "InternalError")
	})
	rig.Must(t, r.s3.process.Signal(syscall.SIGCONT))
	rig.Eventually(t, time.Minute, func() error {
		if refused.Load() == 0 || lost.Load() < 5 {
			return fmt.Errorf("%d requests were refused and %d answers lost", refused.Load(), lost.Load())
		}
		return nil
	})
	r.s3.misbehave(nil)
}

// awaitFreed returns once every store has freed the slots up to n.
func (r *recording) awaitFreed(t *testing.T, ch *config.Channel, n timeline.Slot) {
	operator := r.Credentials(pki.OperatorName)
	for _, node := range r.Config.Stores() {
		rig.Eventually(t, time.Minute, func() error {
			var status store.Status
			_, body, err := rig.Get(t, operator.Client(node.Name), "https://"+node.Address+"/status")
			if err = errors.Join(err, json.Unmarshal(body, &status)); err != nil {
				return err
			}
			i := slices.IndexFunc(status.Channels, func(c store.ChannelStatus) bool { return c.Name == ch.Name })
			if isFreed := i >= 0 && status.Channels[i].LowWatermark > n || i < 0 && r.isArchived(t, ch); !isFreed {
				return fmt.Errorf("%s still keeps slot %d: %+v", node.Name, n, status.Channels)
			}
			return nil
		})
	}
}

// isArchived reports whether a channel has reached that stage, at which the stores drop it whole.
func (r *recording) isArchived(t *testing.T, ch *config.Channel) bool {
	archived, _ := control.Of(r.Config, r.Credentials(pki.OperatorName)).Channels(t.Context(), string(state.Archived), "")
	return slices.ContainsFunc(archived, func(listed api.Listed) bool { return listed.Name == ch.Name })
}

// objects returns all that a region holds.
func (r *recording) objects(t *testing.T, region int) map[string][]byte {
	held, objects := r.backend(t, region), map[string][]byte{}
	for _, ch := range r.Config.Channels {
		keys, err := held.List(t.Context(), ch.Name, "", blob.MaxList)
		if rig.Must(t, err); len(keys) == blob.MaxList {
			t.Fatal("the run was too long for one listing")
		}
		for _, key := range keys {
			objects[key], err = blob.Read(t.Context(), held, key, 0, 1<<30)
			rig.Must(t, err)
		}
	}
	return objects
}

func (r *recording) testArchivesEqualLive(t *testing.T) {
	objects, gaps := r.objects(t, watched), 0
	for region := range r.Config.Regions {
		if !maps.EqualFunc(objects, r.objects(t, region), bytes.Equal) {
			t.Errorf("the objects of regions %d and %d differ", watched, region)
		}
	}
	for _, ch := range r.Config.Channels {
		for track := range ch.Tracks {
			recorded := listing{}
			for from := ch.First; from < ch.End; {
				x, _, err := object.Decode(objects[object.Indexes(ch).Key(from)])
				rig.Must(t, err)
				body := objects[object.TrackKey(ch, track, x.From, x.To)]
				for ; from < x.To; from++ {
					if seg, ok := x.Track(track).Find(from); ok {
						recorded[from] = body[seg.Offset:][:seg.Size]
					} else {
						recorded[from], gaps = nil, gaps+1
					}
				}
			}
			rig.Must(t, recorded.equal(r.live(t, ch, track)))
		}
	}
	if gaps == 0 {
		t.Error("the dropped frames left no gap")
	}

	reports := strings.Split(strings.TrimSpace(r.Run("archive", "verify", "--json")), "\n")
	for _, line := range reports {
		var report audit.Report
		rig.Must(t, json.Unmarshal([]byte(line), &report))
		if ch := r.Config.Channel(report.Channel); report.From != ch.First || report.To != ch.End {
			t.Errorf("verify says %s", line)
		}
	}
	if len(reports) != len(r.Config.Regions)*len(r.Config.Channels) {
		t.Errorf("verify gave %d reports", len(reports))
	}
}

func (r *recording) testRepair(t *testing.T) {
	whole, region := r.objects(t, crashing), r.Config.Regions[crashing]
	ch := r.Config.Channels[1]
	from := object.SpanEnd(ch, span, ch.First, 1)
	flipped := object.TrackKey(ch, 0, from, from+span)
	rotten := slices.Clone(whole[flipped])
	rotten[len(rotten)/2] ^= 1
	harm := func() {
		rig.Must(t, os.WriteFile(filepath.Join(region.Archive.Dir, flipped), rotten, 0o600))
		rig.Must(t, r.backend(t, crashing).Delete(t.Context(), object.Indexes(ch).Key(from+span)))
	}

	harm()
	recorded := listing{}
	rig.Must(t, recorded.read(t, trackURL(region.Packagers[1].ViewerURL(), ch, 0), rangeQuery(ch, ch.First, ch.End)))
	rig.Must(t, recorded.equal(r.live(t, ch, 0))) // viewers are served from other regions meanwhile
	rig.Eventually(t, time.Minute, func() error {
		if !maps.EqualFunc(whole, r.objects(t, crashing), bytes.Equal) {
			return errors.New("the archive has not mended itself")
		}
		return nil
	})

	// With their packagers down, only an operator repairs them.
	r.packagers(crashing).Kill()
	r.packagers(inS3).Kill()
	harm()
	rig.Must(t, r.backend(t, inS3).Delete(t.Context(), object.InitKey(ch, 1, outcome.Digest{})))
	if output, err := rig.Lockstep(t, "archive", "verify", "--dir", r.Dir); err == nil || strings.Count(output, "BROKEN") != 3 {
		t.Errorf("verify: %v\n%s", err, output)
	}
	r.Run("archive", "repair")
	if !maps.EqualFunc(whole, r.objects(t, crashing), bytes.Equal) || !maps.EqualFunc(whole, r.objects(t, inS3), bytes.Equal) {
		t.Error("the repaired archives differ")
	}
}

// The other regions are down, and the stores have freed the first slots.
func (r *recording) testEmptyPackager(t *testing.T) {
	r.Processes.Of("packager").Kill()
	fresh := r.packagers(inS3)[0]
	rig.Must(t, os.RemoveAll(fresh.Data))
	rig.Must(t, fresh.Start())
	for _, ch := range r.Config.Channels {
		r.awaitFreed(t, ch, ch.First+1)
		for track := range ch.Tracks {
			recorded := listing{}
			rig.Eventually(t, 20*time.Second, func() error {
				return recorded.read(t, trackURL(fresh.URL, ch, track), rangeQuery(ch, ch.First, ch.End))
			})
			rig.Must(t, recorded.equal(r.live(t, ch, track)))
		}
		_, err := get(t, fresh.URL+"/live/"+ch.Name+"/manifest.mpd"+rangeQuery(ch, ch.First, ch.End), http.StatusOK)
		rig.Must(t, err)
	}
}
