package transcodernode

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/gatewaynode"
	"lockstep/internal/plan/config"
)

const oneFeed = `
version: 1
credentials: certs
sites:
  - {name: a, stores: [{name: a-store, address: "127.0.0.1:1", data: a}], encoders: [{name: a-encoder, address: "127.0.0.1:2"}]}
  - {name: b, stores: [{name: b-store, address: "127.0.0.1:3", data: b}], encoders: [{name: b-encoder, address: "127.0.0.1:4"}]}
  - {name: c, stores: [{name: c-store, address: "127.0.0.1:5", data: c}], encoders: [{name: c-encoder, address: "127.0.0.1:6"}]}
regions:
  - {name: north, archive: {dir: archive}, packagers: [{name: packager, address: "127.0.0.1:7", viewers: "127.0.0.1:8", data: p}]}
ladders:
  small: [{name: video, kind: video, rate: 25, width: 160, height: 90, bitrate: 200k}]
channels:
  - {name: studio, ladder: small, start: 2020-01-01T00:00:00Z, feed: {input: "udp://%s"}}
`

// newFeeds returns some whose lock the test holds.
func newFeeds(t *testing.T, folder disktest.Memory) *Feeds {
	input, err := tape.Open(folder, func() (int64, error) { return 1 << 40, nil })
	if err != nil {
		t.Fatal(err)
	}
	f := &Feeds{
		Encoder: "a-encoder", Lock: new(sync.Mutex), Uploader: new(uploader.Uploader), Tape: input,
		Pushes: gatewaynode.NewClient(nil), Log: slog.New(slog.DiscardHandler),
	}
	f.Lock.Lock()
	t.Cleanup(func() { f.Close(); f.Lock.Unlock() })
	return f
}

// For a while the channel then reads more addresses than it has inputs.
func TestAnInputIsStillUpWhileThePlanGivesItAnotherAddress(t *testing.T) {
	f := newFeeds(t, disktest.Memory{})
	for _, wantUp := range []bool{false, true} {
		port, err := net.ListenPacket("udp", "127.0.0.1:0") // the test keeps it, so that nothing else arrives
		if err != nil {
			t.Fatal(err)
		}
		defer port.Close()
		plan, err := config.Parse(fmt.Appendf(nil, oneFeed, port.LocalAddr()), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		f.Reconfigure(t.Context(), plan)
		if got, has := f.Inputs()["studio"]; !has || got.Up != wantUp {
			t.Fatalf("the report is %+v, want up: %v", f.Inputs(), wantUp)
		}
		running := f.running[plan.Channels[0].Fingerprint()]
		running.Receive(running.Addresses()[0], new(mpegts.Muxer).AppendTables(nil, nil), timeline.Now())
	}
}

// planEvent books one that is pushed, and returns its feed.
func planEvent(t *testing.T, f *Feeds, from time.Time, keys string) *feed {
	text := strings.NewReplacer(`2020-01-01T00:00:00Z, feed: {input: "udp://%s"}`, from.UTC().Format(time.RFC3339)+keys+", end_after_silence: 1m, feed: {input: push, key: streamkey-0123456789abcdef}",
		`"127.0.0.1:2"`, `"127.0.0.1:2", push: "127.0.0.1:9"`).Replace(oneFeed)
	c, err := config.Parse([]byte(text), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	c.Sites[0].Encoders[0].Push = "" // so that none is called
	f.Reconfigure(t.Context(), c)
	return f.running[c.Channels[0].Fingerprint()]
}

// No gateway answers here, so to the encoder the push has ended as soon as it has come.
func TestAPushIsReadAndReportedUntilALeaderStartsItsChannel(t *testing.T) {
	f, from := newFeeds(t, disktest.Memory{}), time.Now().Add(-time.Minute)
	waiting := planEvent(t, f, from, ", start_with_push: true")
	push := waiting.receivers[waiting.Addresses()[0]]
	if push.holds || f.Inputs()["studio"].Up {
		t.Fatalf("before its push it reads: %v, and reports %+v", push.holds, f.Inputs())
	}
	waiting.input.Up = true
	now := timeline.Now()
	now.Mono += 20 * time.Second
	f.assign(now)
	if said := f.Inputs()["studio"]; !push.holds || !said.Up || said.For < 20*time.Second {
		t.Errorf("with no leader it reads: %v, and reports %+v", push.holds, said)
	}
	if started := planEvent(t, f, from, ""); started != waiting || push.stopFetching == nil || f.Inputs()["studio"].Up {
		t.Errorf("once started it has the same feed: %v, and reports %+v", started == waiting, f.Inputs())
	}
}

// The leader starts an event only if some encoder reports its push.
func TestAPushThatHasEndedIsStillReportedAfterARestart(t *testing.T) {
	folder, from, now := disktest.Memory{}, time.Now().Add(-time.Minute), timeline.Now()
	f := newFeeds(t, folder)
	waiting := planEvent(t, f, from, ", start_with_push: true")
	waiting.input.Up = true
	f.assign(now)
	var muxer mpegts.Muxer
	pictures := &mpegts.Stream{PID: 0x100, Type: 0x1b, Kind: mpegts.Pictures}
	for pts := timeline.PTS(0); pts < 90000; pts += 3600 {
		picture := mpegts.Unit{Stream: pictures, Timed: true, PTS: pts, DTS: pts, Data: []byte{0, 0, 1, 5, 0x80, 0xff}}
		waiting.Receive(waiting.Addresses()[0], muxer.AppendUnit(muxer.AppendTables(nil, []*mpegts.Stream{pictures}), picture, 0), now)
	}
	waiting.End(waiting.Addresses()[0], now)
	waiting.SaveInput()
	if err := f.Tape.Work(now.Wall, nil); err != nil || len(folder) == 0 || !f.Inputs()["studio"].Up {
		t.Fatalf("before the restart it has %d files and reports %+v: %v", len(folder), f.Inputs(), err)
	}

	f = newFeeds(t, folder)
	planEvent(t, f, from, ", start_with_push: true")
	f.assign(timeline.Instant{Mono: now.Mono, Wall: now.Wall.Add(time.Minute)})
	if said := f.Inputs()["studio"]; !said.Up || said.For < time.Minute {
		t.Errorf("the push on its disk is reported as %+v", said)
	}
}
