package archive

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	stuckPath = "/archive/v1/stuck"

	// stuckSpans is how long a first owner that answers may fail to write before the second steps in.
	stuckSpans = 5
	// missesForDead is how many questions in a row a first owner must leave unanswered.
	missesForDead = 2
	minAskEvery   = 1500 * time.Millisecond
)

// stuck is a first owner's answer to a second, which so needs no look at the archive.
type stuck struct {
	All      bool         `json:"all"` // it has long been without an ownership record
	Channels []string     `json:"channels"`
	Archive  ownership.ID `json:"archive,omitzero"` // that it has claimed, if any
}

func (a *Archive) answerStuck(w http.ResponseWriter, _ *http.Request) {
	var answer stuck
	limit := stuckSpans * a.shortestSpan(a.config.Current())
	if trouble := a.trouble.Load(); trouble != nil {
		answer.All = timeline.Mono()-trouble.since > limit
	}
	if t := a.session.Load(); t != nil {
		answer.Archive = t.writer.Claim.ID
		for name, d := range *t.channelWorkers.Load() {
			if d.stalledFor() > stuckSpans*d.spanTime() {
				answer.Channels = append(answer.Channels, name)
			}
		}
	}
	mtls.Reply(w, answer)
}

// colleague is the first owner of some channels of which this packager is the second. What is known of it outlasts changes
// of the plan, which on a busy day come quicker than a death is noticed.
type colleague struct {
	config.Packager
	channels []*config.Channel
	stop     context.CancelFunc // ends the asking

	every  atomic.Int64 // the time between questions, and for each
	said   atomic.Pointer[stuck]
	misses atomic.Int64
}

func (t *session) ask(ctx context.Context, c *colleague) {
	for again := true; again; again = timeline.Sleep(ctx, time.Duration(c.every.Load())) {
		answer, err := t.askStuck(ctx, c.Packager, time.Duration(c.every.Load()))
		if err != nil {
			c.misses.Add(1)
		} else {
			c.misses.Store(0)
			c.said.Store(&answer)
		}
	}
}

// keepAsking returns the colleagues of a new plan. It goes on asking those that the last plan had too, and starts and stops the rest.
func (t *session) keepAsking(ctx context.Context, running *sync.WaitGroup, before, next map[string]*colleague, every time.Duration) map[string]*colleague {
	for name, c := range before {
		if next[name] == nil || next[name].Address != c.Address {
			c.stop()
			continue
		}
		c.channels, next[name] = next[name].channels, c
	}
	for _, c := range next {
		if c.every.Store(int64(every)); c.stop == nil {
			var asking context.Context
			asking, c.stop = context.WithCancel(ctx)
			running.Go(func() { t.ask(asking, c) })
		}
	}
	return next
}

func (a *Archive) askStuck(ctx context.Context, p config.Packager, within time.Duration) (answer stuck, err error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	err = mtls.Call(ctx, a.creds.Client(p.Name), http.MethodGet, "https://"+p.Address+stuckPath, nil, &answer)
	return answer, err
}

// assign keeps a channel worker running for each channel that this packager should record now. It returns when
// the plan no longer has the archive where the session began.
func (t *session) assign(ctx context.Context, running *sync.WaitGroup) error {
	var serial uint64 // as it was a tick ago, since the catalog changes just before the plan does
	var colleagues map[string]*colleague
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	for {
		cluster := t.config.Current()
		if t.hasMoved(cluster) {
			return errMoved
		}
		region, _ := regionOf(cluster, t.packager)
		own, next := t.divide(cluster, region)
		colleagues = t.keepAsking(asking, running, colleagues, next, max(t.shortestSpan(cluster)/4, minAskEvery))
		for again := true; again; again = timeline.Sleep(ctx, tickEvery) && t.config.Current() == cluster {
			t.keepChannelWorkers(ctx, running, own, t.covered(colleagues))
			t.assignedUnder.Store(serial)
			t.assignedBy.Store(cluster.Edition)
			serial = t.catalog().Serial
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

// divide returns the channels of which this packager is the first owner, and the first owners of those
// of which it is the second.
func (t *session) divide(cluster *config.Cluster, region config.Region) (own []*config.Channel, colleagues map[string]*colleague) {
	colleagues = map[string]*colleague{}
	for _, ch := range cluster.ShareOf(t.packager).Channels {
		switch owners := cluster.Owners(region.Name, ch); t.packager {
		case owners[0]:
			own = append(own, ch)
		case owners[1]:
			if colleagues[owners[0]] == nil {
				i := slices.IndexFunc(region.Packagers, func(p config.Packager) bool { return p.Name == owners[0] })
				colleagues[owners[0]] = &colleague{Packager: region.Packagers[i]}
			}
			colleagues[owners[0]].channels = append(colleagues[owners[0]].channels, ch)
		}
	}
	return own, colleagues
}

// covered returns the channels whose first owners do not record them. If one answers and is stuck, the
// likeliest cause is that the archive is slow for everybody, and a second writer would slow it further.
// So this packager steps in only while its own writes go well.
func (t *session) covered(colleagues map[string]*colleague) (channels []*config.Channel) {
	struggling := sync.OnceValue(t.struggling)
	for _, c := range colleagues {
		said, dead := c.said.Load(), c.misses.Load() >= missesForDead
		for _, ch := range c.channels {
			isStuck := said != nil && (said.All || slices.Contains(said.Channels, ch.Name))
			if dead || isStuck && !struggling() {
				channels = append(channels, ch)
			}
		}
	}
	return channels
}

// struggling reports whether a turn on this packager's own channels has lately failed or been slow.
func (t *session) struggling() bool {
	at := time.Duration(t.troubledAt.Load())
	for _, d := range *t.channelWorkers.Load() {
		if d.first && (d.stalledFor() > d.spanTime() || at != 0 && timeline.Mono()-at < stuckSpans*d.spanTime()) {
			return true
		}
	}
	return false
}

// keepChannelWorkers starts and stops channel workers until there is one for each of the channels.
func (t *session) keepChannelWorkers(ctx context.Context, running *sync.WaitGroup, own, covered []*config.Channel) {
	old, next := *t.channelWorkers.Load(), make(map[string]*channelWorker, len(own)+len(covered))
	for i, ch := range slices.Concat(own, covered) {
		d, first := old[ch.Name], i < len(own)
		if d == nil || d.first != first || d.channel.Load().First != ch.First {
			d = t.startChannelWorker(ctx, running, ch, first)
		}
		d.channel.Store(ch)
		next[ch.Name] = d
	}
	for name, d := range old {
		if next[name] != d {
			d.stop()
		}
	}
	t.channelWorkers.Store(&next)
}

// keepsImage reports whether this packager is the one of its region that is to copy the log's state to the archive. That is
// the first of imageKeepers, in an order that all know, which answers and can write.
func (t *session) keepsImage(ctx context.Context, region config.Region) bool {
	left := map[string]config.Packager{}
	for _, p := range region.Packagers {
		left[p.Name] = p
	}
	isAble := func(p config.Packager) bool {
		answer, err := t.askStuck(ctx, p, minAskEvery)
		return err == nil && !answer.All
	}
	var before []config.Packager
	for range imageKeepers {
		next := config.Rendezvous(ownership.Dir, slices.Collect(maps.Keys(left)))
		if next == t.packager {
			return !slices.ContainsFunc(before, isAble)
		}
		before = append(before, left[next])
		delete(left, next)
	}
	return false
}
