package manifest

import (
	"encoding/base64"
	"encoding/json"

	"lockstep/internal/protect/wrapping"
)

// Licence returns a Clear Key licence for some of a channel's built-in keys (Encrypted Media Extensions, section 9.1.4).
func Licence(source *wrapping.Key, channel string, ids ...[16]byte) []byte {
	var keys []map[string]string
	for _, id := range ids {
		key := source.BuiltIn(channel, id)
		keys = append(keys, map[string]string{"kty": "oct", "kid": base64.RawURLEncoding.EncodeToString(id[:]), "k": base64.RawURLEncoding.EncodeToString(key[:])})
	}
	licence, _ := json.Marshal(map[string]any{"keys": keys, "type": "temporary"}) // strings cannot fail
	return licence
}

// inlineLicence gives it as a data URL. That tells nobody more, since whoever gets the MPD may ask the licence server.
// It has all of the Period's keys, since dash.js reads only the first AdaptationSet's URL.
func (w periodWriter) inlineLicence() {
	set := w.record(w.row).Keys.Issued()
	if set.WrappingID != w.Wrapping.ID() {
		return
	}
	var ids [][16]byte
	for _, key := range set.Keys {
		ids = append(ids, key.ID)
	}
	licence := base64.StdEncoding.EncodeToString(Licence(w.Wrapping, w.Channel.Name, ids...))
	w.raw("<dashif:Laurl>data:application/json;base64,").raw(licence).raw("</dashif:Laurl>")
}
