package packagernode

import (
	"fmt"
	"net/http"
	"strconv"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

// maxListings is the most slots that one request may ask about.
const maxListings = 1000

// serveIncidents answers GET /incidents, for the ?channel or else for all whose owner this is.
func (n *node) serveIncidents(w http.ResponseWriter, r *http.Request) {
	name := r.FormValue("channel")
	only := n.config.Current().Channel(name)
	if only == nil && name != "" {
		http.Error(w, fmt.Sprintf("there is no channel %q", name), http.StatusNotFound)
		return
	}
	mtls.Reply(w, incident.Account(n.self.Name, n.self.Region, n.incidents(only)))
}

// serveIncidentStarts answers GET /incidents/starts, which takes an incident.Period.
func (n *node) serveIncidentStarts(w http.ResponseWriter, r *http.Request) {
	period, err := incident.ParsePeriod(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	mtls.Reply(w, period.Starts(n.incidents(nil)))
}

func (n *node) incidents(only *config.Channel) (all []incident.Incident) {
	n.follower.do(func(core *packager.Packager, now timeline.Instant) { all = core.Incidents(only, now) })
	return all
}

// serveListings answers GET /slots/{channel}?from&to with the lag at which each slot was listed.
func (n *node) serveListings(w http.ResponseWriter, r *http.Request) {
	serveSlots(n, w, r, (*packager.Packager).Lags)
}

// serveContents answers GET /slots/{channel}/contents?from&to with each slot's ad breaks, blackouts and input.
func (n *node) serveContents(w http.ResponseWriter, r *http.Request) {
	serveSlots(n, w, r, (*packager.Packager).Contents)
}

func serveSlots[T any](n *node, w http.ResponseWriter, r *http.Request, describe func(p *packager.Packager, ch *config.Channel, from, to timeline.Slot) T) {
	ch := n.config.Current().Channel(r.PathValue("channel"))
	from, fromErr := strconv.ParseUint(r.FormValue("from"), 10, 48)
	to, toErr := strconv.ParseUint(r.FormValue("to"), 10, 48)
	switch {
	case ch == nil:
		http.Error(w, fmt.Sprintf("there is no channel %q", r.PathValue("channel")), http.StatusNotFound)
	case fromErr != nil || toErr != nil || to < from || to-from > maxListings:
		http.Error(w, fmt.Sprintf("expected ?from=N&to=M, for at most %d slots", maxListings), http.StatusBadRequest)
	default:
		var answer T
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) {
			answer = describe(core, ch, timeline.Slot(from), timeline.Slot(to))
		})
		mtls.Reply(w, answer)
	}
}
