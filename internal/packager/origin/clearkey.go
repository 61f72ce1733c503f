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

// isKeyFile reports whether a path in a channel's folder asks for keys.
func isKeyFile(path []byte) bool {
	return string(path) == manifest.LicenceFile || bytes.HasSuffix(path, []byte(manifest.KeySuffix))
}

// keyFile answers for such a path.
func (c *channel) keyFile(s *state, path []byte, r *web.Request) web.Response {
	if !manifest.GivesKeys(s.Channel) {
		return keysElsewhere
	}
	source, err := c.origin.options.Wrapping.Key()
	if err != nil || s.contradicts(source) {
		return noWrappingKey
	}
	keyOf := func(id []byte) []byte {
		key := source.BuiltIn(c.name, [16]byte(id))
		return key[:]
	}
	if string(path) == manifest.LicenceFile {
		return licence(r.Body, keyOf)
	}
	id, err := hex.AppendDecode(nil, bytes.TrimSuffix(path, []byte(manifest.KeySuffix)))
	if err != nil || len(id) != 16 {
		return noPath
	}
	return web.Response{Status: http.StatusOK, Type: "application/octet-stream", CacheControl: web.Unstorable, Body: keyOf(id)}
}

// contradicts reports whether the newest slot's keys were made with another wrapping key.
func (s *state) contradicts(source *wrapping.Key) bool {
	return s.listed() && s.newest.Keys != nil && s.newest.Keys.WrappingID != source.ID()
}

// licence answers a Clear Key licence request (Encrypted Media Extensions, sections 9.1.3 and 9.1.4).
func licence(request string, keyOf func(id []byte) []byte) web.Response {
	var asked struct {
		IDs []string `json:"kids"`
	}
	if json.Unmarshal([]byte(request), &asked) != nil || len(asked.IDs) == 0 {
		return badLicence
	}
	var keys []map[string]string
	for _, text := range asked.IDs {
		id, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(id) != 16 {
			return badLicence
		}
		keys = append(keys, map[string]string{"kty": "oct", "kid": text, "k": base64.RawURLEncoding.EncodeToString(keyOf(id))})
	}
	answer, _ := json.Marshal(map[string]any{"keys": keys, "type": "temporary"}) // strings cannot fail
	return web.Response{Status: http.StatusOK, Type: "application/json", CacheControl: web.Unstorable, Body: answer}
}
