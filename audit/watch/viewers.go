package watch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"lockstep/audit/record"
)

// channelState is what has been seen of a channel so far.
type channelState struct {
	sync.Mutex
	oldest, edge int64
	moved        chan struct{} // closed and replaced when the edge moves
	entries      map[record.Entry]bool
	inits        map[[2]int64]string // by track and slot
}

func (w *watcher) seen(channel int32) (oldest, edge int64) {
	state := &w.channels[channel]
	state.Lock()
	defer state.Unlock()
	return state.oldest, state.edge
}

// awaitEdge reports whether some region listed a later slot before ctx ended.
func (w *watcher) awaitEdge(ctx context.Context, channel int32, past int64) bool {
	state := &w.channels[channel]
	for ctx.Err() == nil {
		state.Lock()
		edge, moved := state.edge, state.moved
		state.Unlock()
		if edge > past {
			return true
		}
		select {
		case <-moved:
		case <-ctx.Done():
		}
	}
	return false
}

func (w *watcher) startViewers(ctx context.Context) {
	tracksEach := max(1, mostFollowers/len(w.cluster.Channels)/len(w.packagers))
	for c, ch := range w.cluster.Channels {
		w.channels[c].entries, w.channels[c].moved = map[record.Entry]bool{}, make(chan struct{})
		w.channels[c].inits = map[[2]int64]string{}
		for i := range min(max(1, mostPollers/len(w.cluster.Channels)), len(w.packagers)) {
			e := record.Exchange{Node: w.packager(c+i, int32(c)), Channel: int32(c)}
			track := e
			track.Track = int32((c + i) % len(ch.Tracks))
			for _, m := range []record.Manifest{{Exchange: e, DASH: true}, {Exchange: e, DASH: true, Form: record.Event}, {Exchange: track, Form: record.Event}} {
				w.tasks.Go(func() { w.poll(ctx, m) })
			}
		}
		for region := range w.packagers {
			for i := range min(tracksEach, len(ch.Tracks)) {
				e := record.Exchange{Node: w.packager(region, int32(c)), Channel: int32(c), Track: int32((c + region + i) % len(ch.Tracks))}
				w.tasks.Go(func() { w.follow(ctx, e) })
			}
		}
	}
	popularity := rand.NewZipf(rand.New(rand.NewPCG(w.Seed, 0)), 1.1, 1, uint64(len(w.cluster.Channels)-1))
	for range w.Viewers {
		channel := int32(popularity.Uint64())
		w.tasks.Go(func() {
			for sleep(ctx, rand.N(time.Second)) {
				w.askAnyhow(ctx, channel)
			}
		})
	}
}

// follow keeps a blocking reload waiting on one playlist in one region. Of a run of like failures it records few.
func (w *watcher) follow(ctx context.Context, e record.Exchange) {
	var previous record.Manifest
	for sleep(ctx, rand.N(time.Second)) {
		m := record.Manifest{Exchange: e, Follower: true}
		for {
			w.ask(ctx, w.followers, &m)
			if m.Status == http.StatusOK || m.Status != previous.Status || m.Sent > previous.Sent+5000 {
				w.keep(ctx, m)
				previous = m
			}
			if m.Status != http.StatusOK && m.Took > 1000 {
				m = record.Manifest{Exchange: e, Follower: true} // at once, or the wait would count as lag
				continue
			}
			if m.Status != http.StatusOK || m.Problem != "" || !m.Awaited() {
				break
			}
			parts := min(m.Open+1, w.cluster.Channels[e.Channel].Parts)
			m = record.Manifest{Exchange: e, Follower: true, Form: record.Blocking, To: m.Last + 1, Parts: parts}
		}
	}
}

// poll follows a manifest without blocking reloads. It asks as soon as any region has listed a slot that it has not got,
// and keeps asking until it has. Its start= is the last slot that it got, so that it spans any pause.
func (w *watcher) poll(ctx context.Context, blank record.Manifest) {
	const again, retryAfter = 100 * time.Millisecond, 1000
	blank.Follower = true
	var last int64
	var shed record.Millis // the first 503 since the last manifest
	for w.awaitEdge(ctx, blank.Channel, last) {
		m := blank
		if m.Form == record.Event {
			oldest, _ := w.seen(m.Channel)
			m.From = max(oldest, last)
		}
		w.ask(ctx, w.followers, &m)
		if m.Status == http.StatusServiceUnavailable && m.Form == record.Event {
			shed = cmp.Or(shed, m.Got())
			m.Retried = m.Sent < shed+retryAfter
		}
		w.keep(ctx, m)
		if m.Last > last {
			last, shed = m.Last, 0
		} else {
			sleep(ctx, again)
		}
	}
}

// askAnyhow asks any region for one of a channel's manifests, in any form.
func (w *watcher) askAnyhow(ctx context.Context, channel int32) {
	oldest, edge := w.seen(channel)
	if edge == 0 {
		return
	}
	m := record.Manifest{Exchange: record.Exchange{Node: w.anyPackager(), Channel: channel}, DASH: rand.N(4) == 0}
	past := max(oldest, edge-rand.Int64N(40))
	switch draw := rand.N(10); {
	case draw == 0:
		m.Form, m.From = record.Event, past
	case draw == 1:
		m.Form, m.From, m.To = record.Finished, past, edge
	case draw == 2 && !m.DASH:
		m.Form, m.To = record.Blocking, edge-rand.Int64N(3)
	}
	if !m.DASH {
		m.Track = int32(rand.N(len(w.cluster.Channels[channel].Tracks)))
	}
	w.insist(ctx, m)
}

// insist gives a rewind, which a busy packager may shed, a second try.
func (w *watcher) insist(ctx context.Context, m record.Manifest) {
	first := m
	w.ask(ctx, w.others, &first)
	first.Retried = first.Status == http.StatusServiceUnavailable && m.Form >= record.Event
	w.keep(ctx, first)
	if first.Retried && sleep(ctx, time.Second) {
		w.ask(ctx, w.others, &m)
		w.keep(ctx, m)
	}
}

// recordings ask for every track's whole run, which shows the slots that a pause kept out of the live window.
func (w *watcher) recordings(ctx context.Context) (jobs []func()) {
	for c, ch := range w.cluster.Channels {
		oldest, edge := w.seen(int32(c))
		for i := 0; i <= len(ch.Tracks) && edge != 0; i++ {
			e := record.Exchange{Node: w.packager(c+i, int32(c)), Channel: int32(c), Track: int32(i % len(ch.Tracks))}
			m := record.Manifest{Exchange: e, DASH: i == len(ch.Tracks), Form: record.Finished, From: oldest, To: edge}
			jobs = append(jobs, func() { w.insist(ctx, m) })
		}
	}
	return jobs
}

// keep records an answer, unless the end of the run cut it off.
func (w *watcher) keep(ctx context.Context, m record.Manifest) {
	if m.Status != 0 || ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.Manifests = append(r.Manifests, m) })
	}
}

func (w *watcher) path(m record.Manifest) string {
	ch := w.cluster.Channels[m.Channel]
	path := "/live/" + ch.Name + "/" + ch.Tracks[m.Track].Name + "/media.m3u8"
	if m.DASH {
		path = "/live/" + ch.Name + "/manifest.mpd"
	}
	middle := func(slot int64) string { return ch.Start(slot).Add(ch.Segment() / 2).UTC().Format(time.RFC3339Nano) }
	switch m.Form {
	case record.Blocking:
		if m.Parts > 0 {
			return fmt.Sprint(path, "?_HLS_msn=", m.To, "&_HLS_part=", m.Parts-1)
		}
		return fmt.Sprint(path, "?_HLS_msn=", m.To)
	case record.Event:
		return path + "?start=" + middle(m.From)
	case record.Finished:
		return path + "?start=" + middle(m.From) + "&end=" + ch.Start(m.To+1).UTC().Format(time.RFC3339Nano)
	}
	return path
}

// ask sends the request that m describes, and fills in the answer.
func (w *watcher) ask(ctx context.Context, client *http.Client, m *record.Manifest) {
	body := w.get(ctx, client, &m.Exchange, w.path(*m))
	if m.Status != http.StatusOK {
		return
	}
	var l listing
	var err error
	if m.DASH {
		l, err = parseDASH(body, w.cluster.Channels[m.Channel], *m)
	} else {
		l, err = parseHLS(body, m.Track, w.cluster.Channels[m.Channel].Parts)
	}
	if err != nil {
		m.Problem = err.Error()
		return
	}
	m.First, m.Last, m.Open, m.Type, m.Breaks = l.first, l.last, l.open, l.kind, l.breaks
	m.Keyed = bytes.Contains(body, []byte("#EXT-X-KEY:METHOD=SAMPLE-AES")) || bytes.Contains(body, []byte("<ContentProtection"))
	w.notice(ctx, *m, l.entries)
}

// notice records the entries that are new. The moment that one region shows a new edge is when another is most likely
// to be behind, so that is when a viewer hops.
func (w *watcher) notice(ctx context.Context, m record.Manifest, entries []record.Entry) {
	var fresh []record.Sighting
	state := &w.channels[m.Channel]
	state.Lock()
	previous := state.edge
	if previous == 0 {
		state.oldest = m.Last
	}
	if m.Last > previous {
		close(state.moved)
		state.edge, state.moved = m.Last, make(chan struct{})
	}
	for _, e := range entries {
		e.Channel = m.Channel
		if !state.entries[e] {
			state.entries[e] = true
			if !e.Part && !e.DASH {
				state.inits[[2]int64{int64(e.Track), e.Slot}] = e.Init
			}
			fresh = append(fresh, record.Sighting{Entry: e, At: m.Got()})
		}
	}
	state.Unlock()
	if len(fresh) == 0 {
		return
	}
	w.out.Add(func(r *record.Record) { r.Sightings = append(r.Sightings, fresh...) })
	if m.Last > previous || fresh[len(fresh)-1].Part && m.Track == 0 {
		w.hops.TryGo(func() error { w.askAnyhow(ctx, m.Channel); return nil })
	}
	for _, s := range fresh {
		if !s.DASH && previous != 0 {
			w.consider(ctx, s, m)
		}
	}
}
