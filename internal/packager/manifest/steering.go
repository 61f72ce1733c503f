package manifest

import (
	"encoding/json"

	"lockstep/internal/plan/config"
)

// An output that names its CDNs lists them in place of the backup regions, each as a pathway of content steering.

// SteeringFile, in an output's folder, tells players in which order to use its CDNs.
const SteeringFile = "steering.json"

// steeringSeconds is how often they ask.
const steeringSeconds = 10

// Steering renders that file, which is the same for HLS and DASH. It names no RELOAD-URI, since players resolve one in different ways.
func Steering(cdns []config.CDN) []byte {
	var order []string
	for _, cdn := range cdns {
		order = append(order, cdn.Name)
	}
	coded, _ := json.Marshal(map[string]any{"VERSION": 1, "TTL": steeringSeconds, "PATHWAY-PRIORITY": order}) // strings and numbers cannot fail
	return coded
}

// pathway is one place from which a player can get the whole ladder.
type pathway struct {
	place int    // among the listing's
	base  string // "" for where the manifest came from
	name  string // "" unless it is a CDN
}

// pathways returns the output's CDNs, or else the region that was asked and then every backup region.
func (l *Listing) pathways() (all []pathway) {
	for i, cdn := range l.CDNs {
		all = append(all, pathway{i, cdn.URL, cdn.Name})
	}
	if all != nil {
		return all
	}
	for i, base := range append([]string{""}, l.Backups...) {
		all = append(all, pathway{place: i, base: base})
	}
	return all
}

// steering leaves out the default pathway, which is then the first, if URLs have variables. Shaka fills none in when it steers,
// and so would never play. With no default it takes the pathways for backups.
func (m *master) steering() {
	if len(m.CDNs) == 0 {
		return
	}
	m.raw(`#EXT-X-CONTENT-STEERING:SERVER-URI="../` + SteeringFile).carry()
	if len(m.Carried) == 0 {
		m.raw(`",PATHWAY-ID="`).name(m.CDNs[0].Name)
	}
	m.raw("\"\n")
}

// stableVariant continues a variant's attributes with what a player matches it by in another pathway.
func (m *master) stableVariant(p pathway, track int, kind string, group int) *text {
	if p.name != "" {
		m.raw(`,PATHWAY-ID="`).name(p.name).raw(`",STABLE-VARIANT-ID="`).name(m.Channel.Tracks[track].Name).raw("/" + kind).number(int64(group)).raw(`"`)
	}
	return m.text
}

// stableRendition does that for sound and subtitles.
func (m *master) stableRendition(p pathway, track int) *text {
	if p.name != "" {
		m.raw(`,STABLE-RENDITION-ID="`).name(m.Channel.Tracks[track].Name).raw(`"`)
	}
	return m.text
}

// contentSteering is an MPD's last element. Shaka cannot add a query to a relative URL.
func (t *text) contentSteering(l *Listing) {
	if len(l.CDNs) > 0 {
		t.raw(`<ContentSteering defaultServiceLocation="`).name(l.CDNs[0].Name).raw(`">`)
		t.region(l.CDNs[0].URL).raw(config.OutputPath(l.Output) + SteeringFile + "</ContentSteering>\n")
	}
}
