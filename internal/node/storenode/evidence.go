package storenode

import (
	"net/http"
	"slices"

	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/incident"
	"lockstep/internal/store"
	"lockstep/internal/store/evidence"
	"lockstep/internal/transport/mtls"
)

var incidentKinds = map[evidence.Kind]incident.Kind{evidence.Lost: incident.Input, evidence.Blank: incident.Blank, evidence.Filled: incident.Filled}

// serveIncidents answers GET /incidents, or with ?channel that channel's, with what the encoders' evidence has shown, and any cancels that came too late.
func (n *node) serveIncidents(w http.ResponseWriter, r *http.Request) {
	mtls.Reply(w, incident.Account(n.name, n.lineup.Load().site(), n.incidents(r.FormValue("channel"))))
}

// serveIncidentStarts answers GET /incidents/starts, which takes an incident.Period.
func (n *node) serveIncidentStarts(w http.ResponseWriter, r *http.Request) {
	period, err := incident.ParsePeriod(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	mtls.Reply(w, period.Starts(n.incidents("")))
}

func (n *node) incidents(only string) (all []incident.Incident) {
	lineup := n.lineup.Load()
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		for _, ch := range lineup.channels {
			if only != "" && only != ch.Name {
				continue
			}
			for _, s := range core.Spells(ch.Channel) {
				if s.Kind == evidence.Differs {
					continue
				}
				run := incident.Run{From: ch.Start(s.From).UTC(), To: ch.Start(s.To).UTC(), Slots: s.To - s.From}
				all = append(all, incident.Of(incidentKinds[s.Kind], ch.Name, true, run))
			}
			for _, b := range core.LateCancels(ch.Channel) {
				from, to := ch.Segment.Into(b.Start), ch.Segment.Into(b.End)+1
				run := incident.Run{From: ch.Start(from).UTC(), To: ch.Start(to).UTC(), Slots: to - from}
				all = append(all, incident.Of(incident.Cancel, ch.Name, true, run))
			}
		}
	})
	return all
}

func sampleEvidence(m monitor.Samples, s *store.Status, troubles monitor.Troubles) {
	for _, ch := range s.Channels {
		has := func(kind evidence.Kind) bool {
			return slices.ContainsFunc(ch.Spells, func(s evidence.Spell) bool { return s.Kind == kind })
		}
		troubles.Note("outranked", ch.Name, has(evidence.Lost))
		troubles.Note("blank", ch.Name, has(evidence.Blank))
	}
	m.Gauge("channels_outranked", "Channels whose input is worse at this site than at another.", troubles.Count("outranked"))
	m.Gauge("channels_blank", "Channels whose best copies have been black, frozen or silent for ten seconds.", troubles.Count("blank"))
	m.Counter("outranked_copies_total", "Copies from this site's encoders whose evidence was worse than another site's.", s.Counters.Outranked)
}
