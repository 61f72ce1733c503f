package gatewaynode

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// srtSender gives a push keyframes, as its connection would.
type srtSender struct {
	*push
	muxer    mpegts.Muxer
	pictures *mpegts.Stream
}

func sending(p *push) *srtSender {
	s := &srtSender{push: p, pictures: mpegts.NewStream(0x100, mpegts.H264)}
	_ = p.remuxer.ReadTS(s.muxer.AppendTables(nil, []*mpegts.Stream{s.pictures}))
	return s
}

func (s *srtSender) send(at time.Duration, before ...byte) {
	u := mpegts.NewUnit(s.pictures, 0, 0, append(before, 0, 0, 1, 0x65, 0x88, 0x84, 1))
	packets := s.muxer.AppendUnit(nil, u, timeline.PTSOf(at))
	_, _ = s.remuxer.ReadTS(packets), s.passOn(len(packets))
}

// shownIn returns the times of a feed's pictures.
func shownIn(feed []byte) (times []time.Duration) {
	d := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { times = append(times, mpegts.Between(0, u.PTS).Round(time.Millisecond)) }}
	_, _ = d.Write(feed)
	return times
}

// fetched returns what an encoder is given of a push that has ended.
func fetched(p *push, query string) (feed []byte) {
	w := httptest.NewRecorder()
	servePackets(w, httptest.NewRequest(http.MethodGet, "/?"+query, nil), p)
	for w.Body.Len() > 0 {
		h := w.Body.Next(12)
		feed = append(feed, w.Body.Next(int(h[10])<<8|int(h[11]))...)
	}
	return feed
}

func TestEachChannelOfAKeyGetsPicturesOnItsOwnGrid(t *testing.T) {
	const ms = time.Millisecond
	tonight, nextWeek := school, school
	tonight.Rate, nextWeek.Rate = timeline.NewRatio(25, 1), timeline.NewRatio(50, 1)
	s := sending(admitted(t, wanting(tonight, nextWeek)))
	for _, at := range []time.Duration{1000 * ms, 1040 * ms, 1099 * ms, 1120 * ms} {
		s.send(at)
	}
	_ = s.finish(io.EOF)
	for query, want := range map[string][]time.Duration{
		"rate=25": {1000 * ms, 1040 * ms, 1080 * ms, 1120 * ms},
		"rate=50": {1000 * ms, 1040 * ms, 1100 * ms, 1120 * ms},
		"rate=0":  {1000 * ms, 1040 * ms, 1099 * ms, 1120 * ms},
		"":        {1000 * ms, 1040 * ms, 1100 * ms, 1120 * ms},
	} {
		if got := shownIn(fetched(s.push, query)); !slices.Equal(got, want) {
			t.Errorf("for %q the pictures are at %v, want %v", query, got, want)
		}
	}
}

func TestSitesThatStartToReadAtDifferentTimesGetTheSameBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rate := sending(admitted(t, wanting(school))), timeline.NewRatio(25, 1)
		var early []entry[[]byte]
		var earlyFirst uint64
		for i := range time.Duration(200) {
			s.send(i * 41 * time.Millisecond)
			if time.Sleep(40 * time.Millisecond); i == 120 {
				early, earlyFirst, _ = s.read(rate, 0)
			}
		}
		late, first, _ := s.read(rate, 0)
		if first <= earlyFirst || !bytes.Equal(early[first-earlyFirst].value, late[0].value) {
			t.Errorf("entry %d differs for a site that has read from %d on", first, earlyFirst)
		}
	})
}

func TestASenderIsChargedForTheBytesThatItMakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := sending(admitted(t, wanting(school))), time.Now()
		sets := []byte("\x00\x00\x01\x67\x42\xc0\x0a\xda\x10\x9b\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\xc0\xf1\x22\x6a")
		for i := range byte(14) {
			sets = append(append(sets, 0, 0, 1, 0x68), bytes.Repeat([]byte{i + 1}, 4000)...)
		}
		s.send(0, sets...)
		for i := range time.Duration(1900) { // each is given the sets
			s.send((i + 1) * 4 * time.Millisecond)
		}
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("over 100 MB were made in %v", took)
		}
	})
}

func TestAGatewayEndsNoPushForASilenceThatItHasNotSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sending(admitted(t, wanting(school)))
		s.send(0)
		for _, wantsEnd := range []bool{false, true} {
			endPush(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/?cause="+url.QueryEscape(gateway.Replaced), nil), s.push)
			if isEnded := s.ctx.Err() != nil; isEnded != wantsEnd {
				t.Errorf("after %v of silence, it is ended: %v", s.notice().Silent, isEnded)
			}
			time.Sleep(gateway.YieldAfter)
		}
	})
}

func TestOldNoticesAreSilenceOnlyOnceTheirGatewayHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, a, b := NewClient(nil), new(watch), new(watch)
		c.watches = map[peer]*watch{{name: "a"}: a, {name: "b"}: b}
		c.hear(t.Context(), a, []gateway.Notice{{ID: "on air", Key: school.Key, Age: time.Minute}})
		time.Sleep(1100 * time.Millisecond)
		c.hear(t.Context(), b, []gateway.Notice{{ID: "newcomer", Key: school.Key, Age: time.Second}})
		for _, want := range []string{"on air", "newcomer"} {
			all, _ := c.noticesOf(school.Key)
			if chosen, end := gateway.Choose("on air", all); chosen != want || end[want] != "" {
				t.Errorf("it chose %q and ends %v, want %q", chosen, end, want)
			}
			a.failure = io.EOF
		}
	})
}

func TestAPushThatIsChosenAgainIsFetchedFromWhereItWas(t *testing.T) {
	plan, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: t.TempDir(), Port: 1, Channels: 1, BitrateScale: 1, Start: time.Now()})
	rig.Must(t, err)
	rig.Must(t, pki.Issue(plan.Credentials, plan))
	name := plan.Sites[0].Encoders[0].Name
	creds, err := pki.Load(plan.Credentials, name)
	rig.Must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	g := wanting(school)
	go func() { _ = g.serveEncoders(t.Context(), listener, creds) }()

	s, c := sending(admitted(t, g)), NewClient(creds)
	state := &choice{onAir: source{peer{name, listener.Addr().String()}, s.id}, changed: make(chan struct{})}
	c.keys[school.Key] = state
	shown, ended := make(chan []time.Duration, 8), make(chan bool, 8)
	go c.Fetch(t.Context(), school.Key, timeline.Ratio{}, func(p []byte) { shown <- shownIn(p) }, func() { ended <- true })
	expect := func(at time.Duration) {
		s.send(at)
		select {
		case got := <-shown:
			if !slices.Equal(got, []time.Duration{at}) {
				t.Fatalf("it gave the pictures of %v, want %v", got, at)
			}
		case <-time.After(time.Minute):
			t.Fatalf("the picture of %v never came", at)
		}
	}
	expect(time.Second)
	c.mu.Lock()
	close(state.changed) // the choice has gone to another, and come back
	state.changed = make(chan struct{})
	c.mu.Unlock()
	<-ended
	expect(2 * time.Second)
}
