package manifest

import "strings"

// An output may have players carry query parameters, such as a CDN's token, from the manifest's URL into every other.
// Manifests only name them, and players fill in the values. So all viewers still share one rendering.

// variablesVersion is the first version of HLS with QUERYPARAM.
const variablesVersion = 11

// playlistHeader starts an HLS playlist that would need at least some version if it carried nothing.
func (t *text) playlistHeader(l *Listing, version int64) {
	if len(l.Carried) > 0 {
		version = variablesVersion
	}
	t.raw("#EXTM3U\n#EXT-X-VERSION:").number(version).raw("\n")
	var pairs []string
	for _, name := range l.Carried {
		t.raw(`#EXT-X-DEFINE:QUERYPARAM="`).raw(name).raw("\"\n")
		pairs = append(pairs, name+"={$"+name+"}")
	}
	t.carried = strings.Join(pairs, "&")
}

// carry ends a playlist's URL that has no query of its own.
func (t *text) carry() *text { return t.carryAfter("") }

// carryAfter ends one with a query, which may be empty.
func (t *text) carryAfter(query string) *text {
	t.query(query, "&")
	switch {
	case t.carried == "":
		return t
	case query == "":
		return t.raw("?").raw(t.carried)
	}
	return t.raw("&").raw(t.carried)
}

// wholeQuery has DASH players carry the MPD's whole query, since dash.js cannot pick from it.
const wholeQuery = ` queryTemplate="$querypart$" useMPDUrlQuery="true" includeInRequests="segment init mpd steering"/>`

// requestParam says so as the sixth edition of DASH does. Shaka reads no other form for an MPD's updates.
func (t *text) requestParam(l *Listing) {
	if len(l.Carried) > 0 {
		t.raw("<RequestParam" + wholeQuery + "\n")
	}
}

// urlQueryInfo says so as the earlier editions do.
func (t *text) urlQueryInfo(l *Listing) {
	if len(l.Carried) > 0 {
		t.raw(`<SupplementalProperty schemeIdUri="urn:mpeg:dash:urlparam:2016" xmlns:up="urn:mpeg:dash:schema:urlparam:2016">`)
		t.raw("<up:ExtUrlQueryInfo" + wholeQuery + "</SupplementalProperty>\n")
	}
}
