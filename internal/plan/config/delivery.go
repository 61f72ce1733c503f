package config

import (
	"regexp"
	"slices"
	"strings"
)

// Limits on a Delivery.
const (
	MaxCDNs          = 8
	MaxCarriedParams = 8
)

// Delivery is how an output's viewers reach it.
type Delivery struct {
	CDNs    []CDN    // in the order that players are to prefer them
	Carried []string // the query parameters that players pass on from a manifest's URL to every other
}

// CDN is one pathway of content steering.
type CDN struct {
	Name string
	URL  string // at which it serves a packager's paths
}

// carriedPattern is what players allow in an HLS variable's name.
var carriedPattern = regexp.MustCompile(`^[A-Za-z0-9_]{1,64}$`)

func readDelivery(field func(string) value) (d Delivery) {
	if cdns := field("cdns"); cdns.present() {
		for _, item := range cdns.list(1, MaxCDNs) {
			part := item.fields("name", "url")
			cdn := CDN{part("name").required().name(), part("url").required().url()}
			if slices.ContainsFunc(d.CDNs, func(other CDN) bool { return other.Name == cdn.Name }) {
				part("name").failf("another CDN of this output has that name")
			}
			d.CDNs = append(d.CDNs, cdn)
		}
	}
	if carried := field("carry_query"); carried.present() {
		for _, item := range carried.list(1, MaxCarriedParams) {
			name := scalar(item, "", "a query parameter's name, of up to 64 letters, digits and _", func(s string) (string, bool) { return s, carriedPattern.MatchString(s) })
			if slices.Contains([]string{"start", "end", "keyformat"}, name) || strings.HasPrefix(name, "_HLS_") || slices.Contains(d.Carried, name) {
				item.failf("%s is passed on already", name)
			}
			d.Carried = append(d.Carried, name)
		}
	}
	return d
}

func (d Delivery) marshal(settings mapping) {
	var cdns []mapping
	for _, cdn := range d.CDNs {
		cdns = append(cdns, line().set("name", cdn.Name).set("url", cdn.URL))
	}
	settings.set("cdns", cdns).set("carry_query", words(d.Carried))
}
