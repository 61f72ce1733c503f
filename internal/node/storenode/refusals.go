package storenode

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// Refusal is the recent refusals of one cause on one track. Channel and Track are empty where the
// request named none that is configured.
type Refusal struct {
	Channel string    `json:"channel,omitempty"`
	Track   string    `json:"track,omitempty"`
	Cause   string    `json:"cause"`   // one of refusalCauses
	Message string    `json:"message"` // of the latest; it may quote what an encoder sent
	Count   int64     `json:"count"`
	Last    time.Time `json:"last"`

	unknown string // the upload's path, if it named nothing in the plan
	missing ingest.MissingInit
}

var refusalCauses = []string{"address", "broken", "codec", "credential", "disk", "init", "misaligned", "size", "store", "time"}

// IsStoresFault reports whether the store could not keep an upload, as opposed to finding fault with it.
func (r Refusal) IsStoresFault() bool { return r.Cause == "disk" || r.Cause == "store" }

// causeOf is ingest.CauseOf, for the node's own errors too.
func causeOf(err error) ingest.Cause {
	if errors.Is(err, medialog.ErrNoRoom) {
		return ingest.Cause{Word: "disk", Status: http.StatusInsufficientStorage}
	}
	r, ok := errors.AsType[refusal](err)
	if !ok {
		return ingest.CauseOf(err)
	}
	word := "store"
	switch r.status {
	case http.StatusUnauthorized, http.StatusForbidden:
		word = "credential"
	case http.StatusNotFound, http.StatusMethodNotAllowed:
		word = "address"
	case http.StatusBadRequest, http.StatusRequestTimeout, http.StatusUnsupportedMediaType:
		word = "broken"
	}
	return ingest.Cause{Word: word, Status: r.status}
}

// refusals is bounded by the configured tracks times the causes.
type refusals struct {
	mu     sync.Mutex
	recent map[[3]string]Refusal
}

// refused tells the Status, the metrics and the log of a refusal. args are for the log.
func (n *node) refused(channel, track string, err error, args ...any) {
	const maxMessage = 400
	if errors.Is(err, errNotInForce) {
		return
	}
	cause, message := causeOf(err).Word, err.Error()
	n.metrics.refusals.WithLabelValues(cause).Inc()
	n.complaints.Add("refused an upload: "+cause, append(args, "channel", channel, "track", track, "error", err)...)

	all, key := &n.refusals, [3]string{channel, track, cause}
	missing, asksForInit := errors.AsType[ingest.MissingInit](err)
	if asksForInit {
		key[2] += " missing" // so that it hides no init segment that did not fit
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.recent == nil {
		all.recent = map[[3]string]Refusal{}
	}
	unknown, _ := errors.AsType[unknownPath](err)
	all.recent[key] = Refusal{channel, track, cause, message[:min(len(message), maxMessage)], all.recent[key].Count + 1, time.Now(), unknown.path, missing}
}

// unknownPath is the error for an upload to a channel or track that the store's plan lacks.
type unknownPath struct {
	error
	path string
}

func (u unknownPath) Unwrap() error { return u.error }

// standingRefusals leaves out those of an address that the plan has gained since. An encoder often hears of a new channel a
// moment before its store does. It also leaves out a request for an init segment that the encoder has answered.
func (n *node) standingRefusals() []Refusal {
	return slices.DeleteFunc(n.refusals.list(), func(r Refusal) bool {
		if r.unknown == "" {
			return r.missing.Ref.Channel != nil && n.hasInit(r.missing)
		}
		_, err := n.lineup.Load().addressOf(r.unknown)
		return err == nil
	})
}

func (n *node) hasInit(m ingest.MissingInit) (has bool) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { has = core.HasInitOf(m.Ref, m.Run) })
	return has
}

func (all *refusals) list() []Refusal {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.recent, func(_ [3]string, r Refusal) bool { return time.Since(r.Last) > policy.RefusalLasts })
	return slices.SortedFunc(maps.Values(all.recent), func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Track, b.Track), b.Last.Compare(a.Last))
	})
}
