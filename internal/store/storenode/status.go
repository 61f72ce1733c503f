package storenode

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/mtls"
	"lockstep/internal/pki"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

const (
	maxSlotsAsked = 1000
	maxLag        = 3 // slots that may end undecided before a channel counts as stalled
)

// Status is the answer to GET /status.
type Status struct {
	store.Status
	Problems           []string   `json:"problems"` // /healthz fails if there are any
	Stalled            []string   `json:"stalled,omitempty"`
	Disk               DiskStatus `json:"disk"`
	ConfigRefusal      string     `json:"config_refusal,omitempty"` // why the file on disk is not in use
	CertificateExpires time.Time  `json:"certificate_expires"`
}

// DiskStatus is in bytes.
type DiskStatus struct {
	Used         int64  `json:"used"`
	Free         int64  `json:"free"`
	Filling      bool   `json:"filling"`           // archived segments are freed ahead of their retention
	Refusal      string `json:"refusal,omitempty"` // why new copies are refused
	VotesFailure string `json:"votes_failure,omitempty"`
}

func (n *node) status() Status {
	space := n.media.Space()
	s := Status{
		Problems: []string{},
		Disk: DiskStatus{
			Used: space.Used, Free: space.Free, Filling: space.Filling(),
			Refusal: message(n.media.Refusal(medialog.Ingest)), VotesFailure: message(n.voter.trouble()),
		},
		ConfigRefusal: message(n.config.Refusal()), CertificateExpires: n.creds.Expires(),
	}
	n.voter.current().read(func(core *store.Store, now timeline.Instant) { s.Status = core.Status(now) })
	s.Counters.FetchedBytes = n.fetched.Load()
	if s.Disk.VotesFailure != "" {
		s.Voting, s.Reason = false, s.Disk.VotesFailure
	}

	var halted []string
	channels := n.lineup.Load().channels
	for _, c := range s.Channels {
		if ch, known := channels[c.Name]; c.Halted != "" {
			halted = append(halted, c.Name)
		} else if known && c.Top < ch.End && c.Now-max(c.Top, ch.First) > maxLag {
			s.Stalled = append(s.Stalled, c.Name)
		}
	}
	if !s.Voting {
		s.Problems = append(s.Problems, "not voting: "+s.Reason)
	}
	if s.Disk.Refusal != "" {
		s.Problems = append(s.Problems, "refusing copies: "+s.Disk.Refusal)
	}
	if len(s.Stalled) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("the live edge has stopped on %d channels, such as %s", len(s.Stalled), s.Stalled[0]))
	}
	if len(halted) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d channels are halted, such as %s", len(halted), halted[0]))
	}
	return s
}

func message(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (n *node) serveStatus(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.status()) }

func (n *node) serveHealth(w http.ResponseWriter, r *http.Request) {
	if problems := n.status().Problems; len(problems) > 0 {
		reply(w, r, http.StatusServiceUnavailable, strings.Join(problems, "\n"))
		return
	}
	reply(w, r, http.StatusOK, "ok")
}

func (n *node) serveSlots(w http.ResponseWriter, r *http.Request) {
	ch, err := n.lineup.Load().channelOf(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	from, fromErr := strconv.ParseUint(r.URL.Query().Get("from"), 10, 48)
	to, toErr := strconv.ParseUint(r.URL.Query().Get("to"), 10, 48)
	if fromErr != nil || toErr != nil || to < from || to-from > maxSlotsAsked {
		fail(w, r, refuse(http.StatusBadRequest, "expected ?from=N&to=M, for the slots from N to just before M, and at most %d of them", maxSlotsAsked))
		return
	}
	reports := []store.SlotReport{}
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		reports = append(reports, core.Slots(ch.Channel, timeline.Slot(from), timeline.Slot(to))...)
	})
	mtls.Reply(w, reports)
}

// serveRecover answers with the store's Status once the order is durable.
func (n *node) serveRecover(w http.ResponseWriter, r *http.Request) {
	n.log.Warn("an operator ordered a recovery", "by", pki.Peer(r).Name)
	l := n.voter.current()
	l.tell((*store.Store).Recover)
	if err := l.awaitSync(); err != nil {
		fail(w, r, err)
		return
	}
	mtls.Reply(w, n.status())
}
