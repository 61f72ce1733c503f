package origin

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"reflect"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/secrets"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// output is one of the plan's outputs. It keeps its address while its settings stay, so that can be part of a cache's key.
type output struct {
	config.Output
	now      func() timeline.Instant
	steering web.Response

	licenceBase  string
	noRegionURL  bool    // so that is a packager's own address
	licensed     bool    // see manifest.Listing
	whenLicensed *output // the same, with that set
}

// outputs is all of them, by name.
type outputs map[string]*output

func (o *Origin) configureOutputs(cluster *config.Cluster) {
	before, after := *o.outputs.Load(), outputs{}
	base, noURL := licenceBase(cluster), !cluster.HasRegionURL()
	all := cluster.Outputs
	if live, served := cluster.Output(config.LiveOutput); served {
		all = append([]config.Output{live}, all...)
	}
	for _, planned := range all {
		kept := before[planned.Name]
		if kept == nil || !reflect.DeepEqual(kept.Output, planned) || kept.licenceBase != base || kept.noRegionURL != noURL {
			kept = &output{Output: planned, now: o.options.Now, steering: steeringOf(planned), licenceBase: base, noRegionURL: noURL}
			kept.whenLicensed = &output{Output: planned, now: o.options.Now, licenceBase: base, noRegionURL: noURL, licensed: true}
		}
		after[planned.Name] = kept
	}
	o.outputs.Store(&after)
}

var noSteering = web.Text(http.StatusGone, "this output names no CDNs")

// steeringOf returns the answer for an output's manifest.SteeringFile. At 410, players stop asking.
func steeringOf(out config.Output) web.Response {
	if len(out.CDNs) == 0 {
		return noSteering
	}
	return web.Response{Status: http.StatusOK, Type: "application/json", CacheControl: oneSecond, Body: manifest.Steering(out.CDNs)}
}

// cutOutput splits /out/{output}/{rest}, or /live/{rest}.
func cutOutput(path []byte) (name, rest []byte, ok bool) {
	path = unescape(path)
	if bytes.HasPrefix(path, []byte("/live/")) {
		return bytes.Cut(path[1:], []byte{'/'})
	}
	path, ok = bytes.CutPrefix(path, []byte("/out/"))
	if !ok {
		return nil, nil, false
	}
	return bytes.Cut(path, []byte{'/'})
}

var (
	noOutput    = web.Text(http.StatusNotFound, "no such output; /live/ too must be named in `outputs` once another has secrets, a delay or a filter")
	filteredOut = web.Text(http.StatusNotFound, "this output's filter leaves that out")
	wrongSecret = web.Text(http.StatusForbidden, secrets.ErrWrong.Error())
	noSecrets   = web.Text(http.StatusServiceUnavailable, "this packager cannot read the output's secrets; try another")
)

// admissionFile, in an output's folder, tells a cache whether a request's secret is still good.
const admissionFile = "admission"

var admitted = web.Response{Status: http.StatusOK, Type: "text/plain", CacheControl: web.Unstorable, Body: []byte("admitted\n")}

// nobodyAdmitted is not 404, which a cache takes for an earlier release's word that the secret is good.
var nobodyAdmitted = web.Text(http.StatusForbidden, "no such output")

// admit returns the output that a request names, or else a refusal. It comes before all else, so that a stranger
// learns nothing of the channels and starts no work.
func (o *Origin) admit(name []byte, r *web.Request) (*output, *web.Response) {
	out := (*o.outputs.Load())[string(name)]
	switch {
	case out == nil:
		return nil, new(o.unknown(noOutput))
	case out.SecretsFile == "":
		return out, nil
	}
	err := o.options.Secrets.Check(out.SecretsFile, r.Secret)
	switch {
	case errors.Is(err, secrets.ErrWrong):
		return nil, &wrongSecret
	case err != nil:
		return nil, &noSecrets
	}
	return out, nil
}

// isFilteredOut reports whether q asks for a track that its output leaves out, or for a manifest that would have nothing to play.
func (s *state) isFilteredOut(q *request) bool {
	if q.isAsRecorded() {
		return !q.isInRecordings()
	}
	if q.output.Filter.String() == "" {
		return false
	}
	excluded := s.documentsOf(q.output).excluded
	if q.kind != master && q.kind != mpd {
		return excluded.Has(int(q.track))
	}
	for i := range s.Channel.Tracks {
		if s.Channel.Tracks[i].Kind != config.Text && !excluded.Has(i) {
			return false
		}
	}
	return true
}

func (q *request) filterVaries(s *state) bool { return q.output.Filter.Varies(s.Channel, int(q.track)) }

// filtersOut reports whether q's output leaves its track out of the segment that it asks for.
func (c *channel) filtersOut(ctx context.Context, s *state, q *request) (bool, error) {
	if !q.filterVaries(s) {
		return false, nil
	}
	opening := s.Channel.SegmentStart(q.slot)
	rows, err := c.rowsAt(ctx, s, opening, opening+1)
	if err != nil {
		return false, err
	}
	inits, err := c.initsOf(ctx, s, rows)
	return err == nil && manifest.FiltersOut(q.output.Filter, s.Channel, inits, int(q.track), rows[0]), err
}
