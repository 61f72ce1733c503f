package storenode

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// Status is the answer to GET /status.
type Status struct {
	store.Status
	Version            string              `json:"version"`
	Encoders           []EncoderStatus     `json:"encoders,omitempty"`
	Problems           []string            `json:"problems"` // /healthz fails if there are any
	Stalled            []string            `json:"stalled,omitempty"`
	Disk               DiskStatus          `json:"disk"`
	File               config.Standing     `json:"file"`
	Control            *controlnode.Status `json:"control,omitempty"`
	LossyLinks         []LossyLink         `json:"lossy_links,omitempty"`
	Refusals           []Refusal           `json:"refusals,omitempty"`       // of uploads, in the last minute
	ConfigRefusal      string              `json:"config_refusal,omitempty"` // why the file on disk is not in use
	CertificateExpires time.Time           `json:"certificate_expires"`
	WrappingID         uint64              `json:"wrapping_id,omitempty,string"`

	// EncoderEnded is how long ago one of the encoders that report to the store last fell silent or restarted, if any has.
	EncoderEnded time.Duration `json:"encoder_ended_ns,omitempty"`
}

// DiskStatus has its sizes in bytes.
type DiskStatus struct {
	store.DiskStatus
	Used         int64  `json:"used"`
	Free         int64  `json:"free"`
	Filling      bool   `json:"filling"`           // it is making room, by moving copies and giving up spare ones
	Refusal      string `json:"refusal,omitempty"` // why new copies are refused
	VotesFailure string `json:"votes_failure,omitempty"`
	// TooSmallBy is how much larger the disk must be for it to be sure to empty again once it has filled.
	TooSmallBy int64 `json:"too_small_by,omitempty"`
}

// Undersized says that a disk under pressure is too small for its channels, if it is.
func (d DiskStatus) Undersized() string {
	if !d.Filling || d.TooSmallBy == 0 {
		return ""
	}
	return fmt.Sprintf("its disk is too small for the `archive_span` of its channels, and may not empty by itself; give it %s more", humanize.IBytes(uint64(d.TooSmallBy)))
}

func (d DiskStatus) problems() (all []string) {
	if d.Refusal != "" {
		all = append(all, "refusing copies: "+d.Refusal)
		if why := d.Shortage(); why != "" {
			all = append(all, why)
		}
		if d.Undersized() != "" {
			all = append(all, d.Undersized())
		}
	}
	if d.Suspects > 0 {
		all = append(all, fmt.Sprintf("%d copies cannot be read, and are not replaced yet", d.Suspects))
	}
	return all
}

func (n *node) status() Status {
	space := n.media.Space()
	s := Status{
		Problems: []string{}, Refusals: n.standingRefusals(), Version: monitor.Version(), Encoders: n.encoders.list(), EncoderEnded: n.encoders.sinceEnd(),
		Disk: DiskStatus{
			Used: space.Used, Free: space.Free, Filling: space.Filling(), TooSmallBy: space.TooSmallBy(),
			Refusal: message(n.media.Refusal(medialog.Ingest)), VotesFailure: message(n.voter.trouble()),
		},
		ConfigRefusal: message(n.config.Refusal()), CertificateExpires: n.creds.Expires(), File: n.config.Standing(),
		WrappingID: wrapping.IDIn(n.config.Current().Credentials),
	}
	l, share := n.voter.current(), n.lineup.Load().cluster.ShareOf(n.name).Channels
	statuses := slices.Grow([]store.ChannelStatus(nil), len(share))
	l.readEach(len(share), func(core *store.Store, i int, now timeline.Instant) {
		statuses = core.AppendStatus(statuses, share[i], now)
	})
	l.read(func(core *store.Store, now timeline.Instant) {
		s.Status, s.Disk.DiskStatus = core.StatusWith(statuses, now), core.DiskStatus()
	})
	if s.Disk.Blocked {
		s.Disk.Refusal = message(n.media.Refusal(medialog.Blocked))
	}
	s.LossyLinks = n.lossyLinks()
	if n.control != nil {
		s.Control = new(n.control.Status())
	}
	s.Counters.FetchedBytes, s.Uploading = n.fetched.Load(), n.lineup.Load().uploading()
	if s.Disk.VotesFailure != "" {
		s.Voting, s.Reason = false, s.Disk.VotesFailure
	}

	var halted []string
	channels := n.lineup.Load().channels
	for _, c := range s.Channels {
		if ch, known := channels[c.Name]; c.Halted != "" {
			halted = append(halted, c.Name)
		} else if known && stalled(c, ch.Channel) {
			s.Stalled = append(s.Stalled, c.Name)
		}
	}
	if !s.Voting {
		s.Problems = append(s.Problems, "not voting: "+s.Reason)
	} else if s.Abstains() {
		s.Problems = append(s.Problems, "not voting: since its recovery it abstains from the slots that it may have voted on before")
	}
	s.Problems = append(s.Problems, s.Disk.problems()...)
	if len(s.Stalled) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("the live edge has stopped on %d channels, such as %s", len(s.Stalled), s.Stalled[0]))
	}
	if len(halted) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d channels are halted, such as %s", len(halted), halted[0]))
	}
	return s
}

// stalled reports whether a channel that is on air has gone undecided for as long as makes a pause.
func stalled(c store.ChannelStatus, ch *config.Channel) bool {
	onAir := !c.Ended && !c.Left && c.Top < ch.End
	return onAir && c.Now-max(c.Top, ch.First) > ch.Slots(outcome.PauseSlots)
}

func message(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (n *node) serveStatus(w http.ResponseWriter, r *http.Request) {
	status := n.status()
	status.Holdings = map[string]holdings.Statement{}
	names := slices.Collect(maps.Keys(n.lineup.Load().channels))
	n.voter.current().readEach(len(names), func(core *store.Store, i int, now timeline.Instant) {
		status.Holdings[names[i]] = core.Holdings(names[i], now)
	})
	mtls.Compressed(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, status) })(w, r)
}

func (n *node) serveSlots(w http.ResponseWriter, r *http.Request) {
	ch, err := n.lineup.Load().channelOf(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	from, fromErr := strconv.ParseUint(r.URL.Query().Get("from"), 10, 48)
	to, toErr := strconv.ParseUint(r.URL.Query().Get("to"), 10, 48)
	if fromErr != nil || toErr != nil || to < from || to-from > store.MaxSlotReports {
		fail(w, r, refuse(http.StatusBadRequest, "expected ?from=N&to=M, for the slots from N to just before M, and at most %d of them", store.MaxSlotReports))
		return
	}
	reports := []store.TimedSlot{}
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		reports = append(reports, core.TimedSlots(ch.Channel, timeline.Slot(from), timeline.Slot(to))...)
	})
	mtls.Reply(w, reports)
}

// serveRecover answers with the store's Status once the order is durable.
func (n *node) serveRecover(w http.ResponseWriter, r *http.Request) {
	var recorded []store.Recorded
	if err := json.NewDecoder(io.LimitReader(r.Body, config.MaxFileBytes)).Decode(&recorded); err != nil && !errors.Is(err, io.EOF) {
		fail(w, r, refuse(http.StatusBadRequest, "expected how far the archives hold each channel: %v", err))
		return
	}
	n.log.Warn("an operator ordered a recovery", "by", pki.Peer(r).Name)
	l := n.voter.current()
	l.tell(func(core *store.Store, now timeline.Instant) {
		core.Recover(now, r.URL.Query()["without"]...)
		core.Recall(recorded)
	})
	if err := l.awaitSync(); err != nil {
		fail(w, r, err)
		return
	}
	mtls.Reply(w, n.status())
}
