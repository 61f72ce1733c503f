package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// State is the health of a node, place, channel or cluster.
type State string

// The states, from best to worst.
const (
	OK       State = "ok"
	Unheard  State = "unheard"  // an encoder that no store hears, and that may not be needed
	Ended    State = "ended"    // the channel's last slot is listed
	Starting State = "starting" // nothing is due yet, or a store does not vote yet
	Degraded State = "degraded" // viewers notice nothing, but redundancy is reduced
	Gap      State = "gap"      // the live window has a gap
	OffAir   State = "off-air"  // no site makes it, and the newest slots are gaps on every track; or it has ended early
	Late     State = "late"     // the live edge has stopped, or trails by more than three segments
	Paused   State = "paused"   // fewer than two sites can decide slots together, so nothing new is published
	Halted   State = "halted"   // two outcomes were seen for one slot
	Down     State = "down"     // no answer
)

var states = []State{OK, Unheard, Ended, Starting, Degraded, Gap, OffAir, Late, Paused, Halted, Down}

func (s State) rank() int { return slices.Index(states, s) }

// Health is a state and its cause.
type Health struct {
	State  State  `json:"state"`
	Reason string `json:"reason,omitempty"`
}

// worsen keeps the first reason for the worst state.
func (h *Health) worsen(to State, format string, args ...any) {
	if to.rank() > h.State.rank() {
		*h = Health{to, fmt.Sprintf(format, args...)}
	}
}

// Report is a whole cluster at one moment.
type Report struct {
	At time.Time `json:"at"`
	Health
	Control  Control   `json:"control,omitzero"`
	Sites    []Place   `json:"sites"`
	Regions  []Place   `json:"regions"`
	Channels []Channel `json:"channels"`
	// Repair says what would end a pause.
	Repair string `json:"mend,omitempty"`

	stores map[string]*answer[storenode.Status]
}

// Serving reports whether every channel that is due is published on time wherever a packager answers.
func (r Report) Serving() bool { return r.State.rank() < Late.rank() }

func sumUp(c *config.Cluster, got answers, at time.Time) Report {
	r := Report{At: at.UTC(), Channels: channels(c, got, at), Control: controlOf(c, got), stores: got.stores}
	for i, site := range c.Sites {
		place := sitePlace(site, got, r.Channels, r.Control, at)
		place.Encoders, place.Tiebreaker = encodersOf(c, outcome.Site(i), got, r.Channels), site.Tiebreaker
		place.noteAbsentFormer(c, r.Channels)
		r.Sites = append(r.Sites, place)
	}
	for i, site := range c.Sites {
		var forInput string
		if !site.Tiebreaker {
			forInput = cmp.Or(neededToEncode(i, r.Sites), neededForFeeds(site.Name, r.Channels))
		}
		r.Sites[i].Needed = cmp.Or(needed(outcome.Site(i), r.Channels), neededToHold(outcome.Site(i), r.Channels), neededAsFormer(c, r.Sites[i], got, r.Channels),
			forInput, neededAsDetour(c, outcome.Site(i), got), r.Control.needs(site), got.silence())
	}
	for _, region := range c.Regions {
		r.Regions = append(r.Regions, regionPlace(region, got, r.Channels, r.Control, at))
	}
	r.Health, r.Repair = r.overall(), cmp.Or(got.lackOfPlan(), repair(r.Channels))
	return r
}

func (r Report) overall() Health {
	h := Health{State: OK}
	if paused := slices.IndexFunc(r.Channels, func(ch Channel) bool { return ch.State == Paused }); paused >= 0 {
		h.worsen(Paused, "publishing is paused on %s: %s", count(r.counts()[Paused], "channel"), r.Channels[paused].Reason)
		return h
	}
	var findings []string
	for _, p := range slices.Concat(r.Sites, r.Regions) {
		if p.State != OK {
			h.worsen(Degraded, "")
			findings = append(findings, fmt.Sprintf("%s is %s", p.Name, p.State))
		} else if dead, found := p.deadEncoder(); found {
			h.worsen(Degraded, "")
			findings = append(findings, dead.Name+" is down")
		}
	}
	if r.Control.State == Degraded {
		h.worsen(Degraded, "")
		findings = append(findings, "the control log is degraded")
	}
	counts := r.counts()
	for _, state := range slices.Backward(states[Degraded.rank():]) {
		if n := counts[state]; n > 0 {
			h.worsen(state, "")
			findings = append(findings, count(n, "channel")+" "+state.ofChannels())
		}
	}
	if h.Reason = strings.Join(findings, "; "); h.Reason == "" {
		h.Reason = count(counts[OK], "channel") + " live and on time"
	}
	return h
}

func (r Report) counts() map[State]int {
	counts := map[State]int{}
	for _, ch := range r.Channels {
		counts[ch.State]++
	}
	return counts
}

func (s State) ofChannels() string {
	switch s {
	case Gap:
		return "with a recent gap"
	case OffAir:
		return "off air"
	default:
		return string(s)
	}
}

func count[N int | int64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// list joins names as a sentence would.
func list(names []string) string {
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return strings.Join(names, "")
}
