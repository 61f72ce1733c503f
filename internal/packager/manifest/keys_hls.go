package manifest

import (
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// LicensedQuery asks for HLS playlists with Listing.Licensed set.
const LicensedQuery = "keyformat=clearkey"

// mapping is what a playlist's segments are decoded under. The zero mapping is none.
type mapping struct {
	file string            // the clear init segment
	key  *presentation.Key // nil for clear media
}

// equal compares keys by their labels, since two records may have the same key.
func (m mapping) equal(other mapping) bool {
	if m.key == nil || other.key == nil {
		return m == other
	}
	return m.file == other.file && m.key.ID == other.key.ID && m.key.IV == other.key.IV
}

func (t *text) initMap(l *Listing, m mapping) {
	if m.key != nil {
		t.keyTags(l, m.key)
	}
	t.raw(`#EXT-X-MAP:URI="`).raw(labelled(m.file, m.key)).carry().raw("\"\n")
}

// keyTags writes each DRM's tags as its key server gave them. Stores have checked that they are only that.
func (t *text) keyTags(l *Listing, key *presentation.Key) {
	for _, s := range key.Systems {
		switch {
		case s.System == config.ClearKey:
			t.clearKeyTag(l, key.ID[:])
		case s.MediaTags != "":
			t.raw(s.MediaTags).raw("\n")
		}
	}
}

// clearKeyTag writes one of two forms, since Shaka Player and hls.js each fail on a playlist that has the other's.
func (t *text) clearKeyTag(l *Listing, id []byte) {
	t.raw(`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="`)
	if l.Licensed || !GivesKeys(l.Channel) {
		t.raw("data:text/plain;base64,").raw(base64.StdEncoding.EncodeToString(id)).raw(`",KEYID=0x`).raw(hex.EncodeToString(id))
		t.raw(`,KEYFORMAT="org.w3.clearkey",KEYFORMATVERSIONS="1"` + "\n")
		return
	}
	if l.iFrames {
		t.raw("../")
	}
	t.raw("../").raw(hex.EncodeToString(id)).raw(KeySuffix).carry().raw(`",KEYFORMAT="identity"` + "\n")
}

// playlistQuery returns what a multivariant playlist passes on to the others.
func (l *Listing) playlistQuery() string {
	if !l.Licensed {
		return l.Query
	}
	return strings.TrimPrefix(l.Query+"&"+LicensedQuery, "&")
}

// sessionKeys lets a player ask for licences before it has a media playlist. They are those of the slot where it starts.
func (m *master) sessionKeys() {
	row := m.Rows[0]
	if m.Form == Live {
		row = m.Rows[len(m.Rows)-1]
	}
	var written []string
	for _, track := range slices.Concat(m.video, slices.Concat(m.groups...)) {
		key := m.key(track, row)
		if key == nil {
			continue
		}
		for _, s := range key.Systems {
			if s.MasterTags != "" && !slices.Contains(written, s.MasterTags) {
				written = append(written, s.MasterTags)
				m.raw(s.MasterTags).raw("\n")
			}
		}
	}
}
