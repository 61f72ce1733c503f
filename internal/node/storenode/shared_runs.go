package storenode

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// OtherStores includes a store whose slots are long past or far ahead: an encoder may send to it while it is in the cluster file.
func (h ingestHost) OtherStores(ch *config.Channel) (others []string) {
	lineup := h.lineup.Load()
	for _, t := range lineup.tenures(ch) {
		_, known := lineup.stores[t.Store]
		if known && t.Store != h.name && !slices.Contains(others, t.Store) {
			others = append(others, t.Store)
		}
	}
	return others
}

// ShareRun sends in the background.
func (h ingestHost) ShareRun(to string, ref store.Ref, run string, body []byte) {
	intake, key := h.lineup.Load().intakeOf(ref), sharedRun{to, run}
	if intake == nil || !intake.shared.offer(key, body) {
		return
	}
	go func() {
		for intake.shared.goesOn(key) {
			_ = persistHandover(ref.Channel, func(ctx context.Context) error {
				return h.sendHandover(ctx, handoverFor(to, ref, run, intake.shared.take(key)))
			})
		}
	}()
}

// ShareRunNow leaves further tries to the outbox. A store that hears the run's media without a break asks nobody,
// so only this tells it of a new init segment, however long the two are cut apart.
// A store before outcome.Recorded would replace its own with one that has waited there.
func (h ingestHost) ShareRunNow(to string, ref store.Ref, run string, body []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), briefly(ref.Channel))
	defer cancel()
	err := h.sendHandover(ctx, handoverFor(to, ref, run, body))
	if !mayRetry(err) {
		return nil
	}
	isRecorded := ref.Channel.Gate.Writes(outcome.Recorded)
	if !isRecorded || h.HandOver(to, ref, run, body) != nil {
		h.ShareRun(to, ref, run, body)
	}
	standsBy := false // it is asked after the outbox has the word, so no release falls between
	if isRecorded && to == h.lineup.Load().presentStore(ref.Channel) {
		h.voter.current().read(func(core *store.Store, _ timeline.Instant) { standsBy = core.StandsBy(ref.Channel) })
	}
	if standsBy {
		return refuse(http.StatusServiceUnavailable, "store %s has the channel now, and cannot be told of this init segment; send it there, or here again", to)
	}
	return nil
}

// presentStore returns the one that the plan gives the site's part in a channel now.
func (l *lineup) presentStore(ch *config.Channel) string {
	return l.tenures(ch).At(l.latest(ch).Present(timeline.Now().Wall)).Store
}

// StandsBy holds for a store that has been released, or whose slots are further ahead than any source can be.
func (h ingestHost) StandsBy(ch *config.Channel, other string) bool {
	l, now := h.lineup.Load(), timeline.Now().Wall
	ch = l.latest(ch)
	present, reach := ch.Present(now), max(ch.First, ch.Present(now), ch.SlotAt(now.Add(l.cluster.MaxSourceSkew)))+1
	f, isFormer := ch.FormerHolder(other)
	isDue := func(t config.Tenure) bool { return t.Store == other && t.To > present && t.From <= reach }
	return ch.Gate.Writes(outcome.Recorded) && (!isFormer || f.From > reach) && !slices.ContainsFunc(l.tenures(ch), isDue)
}

// withoutOwed leaves out the releases of channels whose present store has yet to take a handover.
func (n *node) withoutOwed(releases []config.Release) []config.Release {
	l := n.lineup.Load()
	return slices.DeleteFunc(releases, func(r config.Release) bool {
		ch := l.cluster.Channel(r.Channel)
		return ch != nil && n.outbox.owes(l.presentStore(ch), ch.Name)
	})
}

// briefly is how long an encoder's request may wait for another store of the site.
func briefly(ch *config.Channel) time.Duration { return ch.SegmentDuration() / 8 }

// storeToAsk returns the site's store of a channel, unless this store is told of the channel's runs anyway.
func (l *lineup) storeToAsk(ch *config.Channel, now time.Time) (config.Store, bool) {
	tenures := l.tenures(ch)
	for _, t := range tenures {
		if t.Store == l.self.Name {
			return config.Store{}, false
		}
	}
	owner, known := l.stores[tenures.At(ch.SlotAt(now)).Store]
	return owner, known
}

// StoreToAsk goes by the plan in force.
func (h ingestHost) StoreToAsk(ch *config.Channel) string {
	owner, _ := h.lineup.Load().storeToAsk(ch, timeline.Now().Wall)
	return owner.Name
}

// AskForRun tries once.
func (h ingestHost) AskForRun(from string, ref store.Ref, run string) (body []byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), briefly(ref.Channel))
	defer cancel()
	address := "https://" + h.lineup.Load().stores[from].Address + handoverPrefix + trackPath(ref) + "?" + url.Values{wire.RunParameter: {run}}.Encode()
	err = mtls.Call(ctx, h.creds.Client(from), http.MethodGet, address, nil, &body)
	return body, err
}

// describeRun answers AskForRun.
func (n *node) describeRun(w http.ResponseWriter, r *http.Request) {
	var body []byte
	err := n.withRun(r, func(u *reader) (err error) {
		body, err = u.DescribeRun()
		return err
	})
	if err != nil {
		reply(w, r, causeOf(err).Status, err.Error())
		return
	}
	_ = json.NewEncoder(w).Encode(body)
}

// sharedRuns is what a track has yet to tell other stores of its runs. Each handover outdates the one before, so
// one sender for each store and run takes the newest. A store that was shut down after a move thus costs little.
type sharedRuns struct {
	mu     sync.Mutex
	newest map[sharedRun]newestHandover // of those that have a sender
}

type sharedRun struct{ to, run string }

type newestHandover struct {
	body  []byte
	taken bool
}

// offer reports whether the caller must start a sender.
func (s *sharedRuns) offer(key sharedRun, body []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, hasSender := s.newest[key]
	if !hasSender && len(s.newest) >= maxHandovers {
		return false
	}
	if s.newest == nil {
		s.newest = map[sharedRun]newestHandover{}
	}
	s.newest[key] = newestHandover{body: body}
	return !hasSender
}

func (s *sharedRuns) take(key sharedRun) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	body := s.newest[key].body
	s.newest[key] = newestHandover{body: body, taken: true}
	return body
}

// goesOn reports whether a handover has come since the last was taken. If not, the sender must end.
func (s *sharedRuns) goesOn(key sharedRun) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest[key].taken {
		delete(s.newest, key)
		return false
	}
	return true
}
