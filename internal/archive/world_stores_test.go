package archive

import (
	"fmt"
	"net/http"
	"path"
	"strconv"
	"strings"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/takedown"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	rule "lockstep/internal/protocol/holdings"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// addStores lets the operator's tools ask the stores that the world plays.
func (w *world) addStores(count int) {
	for site := range count {
		name := fmt.Sprint("store", site)
		w.cluster.Sites[site].Stores = []config.Store{{Name: name, Address: name, Site: outcome.Site(site)}}
	}
}

func (w *world) serveStore(answer http.ResponseWriter, req *http.Request) {
	switch url := req.URL.Path; {
	case url == "/status":
		mtls.Reply(answer, store.Status{
			Channels: []store.ChannelStatus{{Name: w.ch.Name, LowWatermark: max(w.lowWatermark(), w.ahead[req.URL.Host])}},
			Holdings: map[string]rule.Statement{w.ch.Name: {Owed: reconcile.Range(w.lowWatermark(), w.now())}},
		})
	case url == takedown.Path:
		mtls.Reply(answer, w.decided)
	case strings.HasPrefix(url, "/slots/"):
		from, _ := strconv.ParseInt(req.FormValue("from"), 10, 64)
		to, _ := strconv.ParseInt(req.FormValue("to"), 10, 64)
		var reports []store.SlotReport
		for n := from; n < to; n++ {
			reports = append(reports, store.SlotReport{Slot: n, Tracks: []store.TrackReport{w.report(req.URL.Host, 0, n), w.report(req.URL.Host, 1, n)}})
		}
		mtls.Reply(answer, reports)
	default:
		if b := w.copyAt(req.URL.Host, url, req.FormValue("digest")); b != nil {
			_, _ = answer.Write(b)
		} else {
			http.NotFound(answer, req)
		}
	}
}

func (w *world) report(node string, track int, n timeline.Slot) store.TrackReport {
	choice := w.rows(n, n+1, 0)[0].Tracks[track]
	report := store.TrackReport{State: "media", Value: choice.Value, Marks: choice.Marks, Held: true}
	switch {
	case n < w.lowWatermark():
		return store.TrackReport{State: "archived"}
	case n >= w.now():
		return store.TrackReport{State: "open"}
	case choice.IsGap():
		report.State, report.Held = "gap", false
	}
	if w.says != nil {
		w.says(node, track, n, &report)
	}
	return report
}

func (w *world) copyAt(node, url, digest string) []byte {
	track := w.ch.Track(path.Base(path.Dir(url)))
	if named, isInit := outcome.ParseInitFile(path.Base(url)); isInit && !named.IsZero() {
		return w.initNamed(outcome.InitName{Track: track, Digest: named})
	}
	for n := w.lowWatermark(); n < w.now(); n++ {
		if w.value(track, n).Digest.String() != digest {
			continue
		}
		if report := w.report(node, track, n); report.Held || report.State == "open" {
			return segmentBytes(track, n)
		}
	}
	return nil
}
