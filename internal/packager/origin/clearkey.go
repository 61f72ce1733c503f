package origin

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"

	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
)

// Packagers give out the keys of the built-in source, which is for trials. Those are derived from the channel's name and the
// key's id. No code here unwraps a recorded key, so no request can get one that came from a key server.

var (
	keysElsewhere = web.Text(http.StatusNotFound, "packagers give out only the keys of the built-in source")
	badLicence    = web.Text(http.StatusBadRequest, `POST a Clear Key request of at most 2 KiB: {"kids": [key ids of 16 bytes, in base64url]}`)
	noWrappingKey = web.Text(http.StatusServiceUnavailable, errUnwrapped.Error())
)

// licenceBase returns the first region's URL, or else the first packager's. Every region must name the same one.
func licenceBase(cluster *config.Cluster) string {
	backups, packagers := manifest.BackupsOf(cluster), cluster.Packagers()
	switch {
	case len(backups) > 0:
		return backups[0]
	case len(packagers) > 0:
		return packagers[0].ViewerURL()
	}
	return ""
}

// holdsLicences reports whether q asks for an MPD that needs no licence server. One whose keys rotate does need one,
// since Shaka keeps the licence URL that it started with.
func (q *request) holdsLicences(ch *config.Channel) bool {
	return q.kind == mpd && q.output.noRegionURL && manifest.GivesKeys(ch) && ch.Protect.Rotate == 0
}

// isKeyFile reports whether a path in a channel's folder asks for keys.
func isKeyFile(path []byte) bool {
	return string(path) == manifest.LicenceFile || bytes.HasSuffix(path, []byte(manifest.KeySuffix))
}

// keyFile answers for such a path.
func (c *channel) keyFile(s *state, path []byte, r *web.Request) web.Response {
	if !manifest.GivesKeys(s.Channel) {
		return keysElsewhere
	}
	source := c.wrappingKey(s)
	if source == nil {
		return noWrappingKey
	}
	if string(path) == manifest.LicenceFile {
		return c.licence(r.Body, source)
	}
	id, err := hex.AppendDecode(nil, bytes.TrimSuffix(path, []byte(manifest.KeySuffix)))
	if err != nil || len(id) != 16 {
		return noPath
	}
	key := source.BuiltIn(c.name, [16]byte(id))
	return web.Response{Status: http.StatusOK, Type: "application/octet-stream", CacheControl: web.Unstorable, Body: key[:]}
}

// wrappingKey returns this host's, or nil if it has none or the newest slot's keys were made with another.
func (c *channel) wrappingKey(s *state) *wrapping.Key {
	source, err := c.origin.options.Wrapping.Key()
	if err != nil || s.listed() && s.newest.Keys != nil && s.newest.Keys.WrappingID != source.ID() {
		return nil
	}
	return source
}

// licence answers a Clear Key licence request (Encrypted Media Extensions, sections 9.1.3 and 9.1.4).
func (c *channel) licence(request string, source *wrapping.Key) web.Response {
	var asked struct {
		IDs []string `json:"kids"`
	}
	if json.Unmarshal([]byte(request), &asked) != nil || len(asked.IDs) == 0 {
		return badLicence
	}
	var ids [][16]byte
	for _, text := range asked.IDs {
		id, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(id) != 16 {
			return badLicence
		}
		ids = append(ids, [16]byte(id))
	}
	return web.Response{Status: http.StatusOK, Type: "application/json", CacheControl: web.Unstorable, Body: manifest.Licence(source, c.name, ids...)}
}
