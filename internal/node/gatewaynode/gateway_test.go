package gatewaynode

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// wanting returns a gateway that has one watcher.
func wanting(wants ...gateway.Want) *Gateway {
	g, w := newGateway("a", slog.New(slog.DiscardHandler)), &watcher{wants: map[gateway.Digest][]gateway.Want{}}
	for _, want := range wants {
		w.wants[want.Key] = append(w.wants[want.Key], want)
	}
	g.watchers[w] = true
	return g
}

func admitted(t *testing.T, g *Gateway) *push {
	t.Helper()
	p, err := g.admit(t.Context(), "key", "SRT", "", 0)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

var school = gateway.Want{Key: gateway.DigestOf("key"), Channel: "school"}

func TestAKeyIsRefusedOnlyOnceAllItsChannelsHaveEnded(t *testing.T) {
	ended := gateway.Want{Key: school.Key, Channel: "last-week", Ended: true}
	for want, g := range map[error]*Gateway{errUnknownKey: wanting(), errEnded: wanting(ended), nil: wanting(ended, school, ended)} {
		if _, err := g.admit(t.Context(), "key", "SRT", "", 0); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestPushesThatBringNothingMakeWayAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := wanting(school)
		var all []*push
		for range maxPushes + 1 {
			all = append(all, admitted(t, g))
			time.Sleep(time.Second)
		}
		if g.lookOver(); all[0].ctx.Err() == nil || all[1].ctx.Err() != nil {
			t.Errorf("the oldest has %v, and the next %v", all[0].ctx.Err(), all[1].ctx.Err())
		}
		time.Sleep(picturesWithin)
		if g.lookOver(); !strings.Contains(all[1].finish(nil).Error(), "no pictures; send H.264") {
			t.Errorf("it ended with %v", context.Cause(all[1].ctx))
		}
	})
}

func TestASenderIsSentAwayOnlyFromASiteThatIsCutOff(t *testing.T) {
	alone, remote := school, school
	alone.Alone, remote.Site = true, 1
	for name, c := range map[string]struct {
		own       []gateway.Want
		asksAgain bool // the other site's encoder does
		want      error
	}{
		"it is cut off":                   {[]gateway.Want{alone}, false, errCutOff},
		"next week's match has the key":   {[]gateway.Want{school, alone}, false, errCutOff},
		"only its store is":               {[]gateway.Want{alone}, true, nil},
		"only the other encoders are off": {[]gateway.Want{school}, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := wanting(school)
				watch := func(wants ...gateway.Want) *watcher {
					w := &watcher{wants: map[gateway.Digest][]gateway.Want{school.Key: wants}, began: time.Now()}
					g.watchers[w], w.stop = true, func() { delete(g.watchers, w) }
					return w
				}
				other := watch(remote)
				wait := func() {
					for range 2 * unwantedLasts / noticeEvery {
						time.Sleep(noticeEvery)
						if c.asksAgain && !g.watchers[other] {
							other = watch(remote)
						}
						g.lookOver()
					}
				}
				p := admitted(t, g)
				watch(c.own...)
				if wait(); !errors.Is(context.Cause(p.ctx), c.want) {
					t.Errorf("the push ended with %v, want %v", context.Cause(p.ctx), c.want)
				}
				back := admitted(t, g)
				if wait(); back.ctx.Err() != nil {
					t.Errorf("a sender that came back ended with %v", context.Cause(back.ctx))
				}
			})
		})
	}
}

func TestASenderIsHeldToItsBitrateAndToRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := admitted(t, wanting(school)), time.Now()
		for range 100 {
			_ = p.passOn(maxBitrate / 80)
		}
		if took := time.Since(began); took < 7*time.Second {
			t.Errorf("ten seconds at the limit were read in %v", took)
		}
		var muxer mpegts.Muxer
		pictures := mpegts.NewStream(0x100, mpegts.H264)
		_ = p.remuxer.ReadTS(muxer.AppendTables(nil, []*mpegts.Stream{pictures}))
		for sent := time.Duration(0); sent < 2*maxAhead; sent += time.Second / 2 {
			u := mpegts.NewUnit(pictures, 0, 0, []byte{0, 0, 1, 0x65, 0x88, 0x84, 1})
			_ = p.remuxer.ReadTS(muxer.AppendUnit(nil, u, timeline.PTSOf(sent)))
			_ = p.passOn(0)
			if overrun := p.overrun(); (overrun - max(sent-maxAhead, 0)).Abs() > 20*time.Millisecond {
				t.Fatalf("after %v at once it must wait %v", sent, overrun)
			}
		}
	})
}

func TestAReaderThatFallsBehindHoldsNothingUp(t *testing.T) {
	var log recent[int]
	began := time.Now()
	for i := range 10 {
		log.add(i, began.Add(time.Duration(i)*time.Second))
	}
	for from, want := range map[uint64]uint64{0: 5, 7: 7, 99: 10} {
		if entries, first := log.from(from); first != want || len(entries) != 10-int(want) {
			t.Errorf("from %d it gives %d entries from %d", from, len(entries), first)
		}
	}
}

// listening returns a way to call a gateway's RTMP port.
func listening(t *testing.T) (call func() net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go wanting(school).serveRTMP(t.Context(), listener, nil)
	return func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(handshakeWithin / 2))
		return conn
	}
}

func expectClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open")
	}
}

func TestIdleCallersKeepNoSenderOut(t *testing.T) {
	call := listening(t)
	oldest := call()
	for range maxCallers - 1 {
		call()
	}
	if _, _, err := handshake.DoClient(call(), false, false); err != nil {
		t.Fatal(err)
	}
	expectClosed(t, oldest)
}

func TestACallerWithNoKeyCannotSendMuch(t *testing.T) {
	conn := listening(t)()
	if _, _, err := handshake.DoClient(conn, false, false); err != nil {
		t.Fatal(err)
	}
	w := message.Writer{BW: conn, BCW: bytecounter.NewWriter(io.Discard)}
	w.Initialize()
	_ = w.Write(&message.Audio{ChunkStreamID: 4, Codec: message.CodecMPEG1Audio, AU: bytes.Repeat([]byte{1}, 2*maxHandshake)})
	expectClosed(t, conn)
}
