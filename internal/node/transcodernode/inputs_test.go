package transcodernode

import (
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"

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

// For a while the channel then reads more addresses than it has inputs.
func TestAnInputIsStillUpWhileThePlanGivesItAnotherAddress(t *testing.T) {
	input, err := tape.Open(disktest.Memory{}, func() (int64, error) { return 1 << 40, nil })
	if err != nil {
		t.Fatal(err)
	}
	f := &Feeds{
		Encoder: "a-encoder", Lock: new(sync.Mutex), Uploader: new(uploader.Uploader), Tape: input,
		Pushes: gatewaynode.NewClient(nil), Log: slog.New(slog.DiscardHandler),
	}
	f.Lock.Lock()
	defer f.Lock.Unlock()
	defer f.Close()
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
