package origin

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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

// keyRequest is what a request for such a path asks.
type keyRequest struct {
	path []byte
	body string
}

// serveKeys answers for such a path. A viewer that has its manifest from another packager may ask for a key
// before anything else, so the request waits for this one's first rows as any other does. No output's delay applies.
func (c *channel) serveKeys(s *state, path []byte, r *web.Request, later web.Replier) web.Response {
	if !manifest.GivesKeys(s.Channel) {
		return keysElsewhere
	}
	if s.listed() {
		return c.keyFile(s, &keyRequest{path, r.Body}, later)
	}
	q := request{kind: keyFile, keys: &keyRequest{bytes.Clone(path), r.Body}, output: new(output), arrived: r.Arrived, impatient: r.Patience > 0}
	if c.standing(s, &q) != ready {
		return c.park(s, &q, later)
	}
	return c.keyFile(s, q.keys, later)
}

// keyFile gives out keys. Any wrapping key derives some key for any id, so a record must show that this host's is the right one.
func (c *channel) keyFile(s *state, asked *keyRequest, later web.Replier) web.Response {
	source := c.wrappingKey(s)
	if source == nil {
		return noWrappingKey
	}
	answer := c.keysFrom(source, asked.path, asked.body)
	if answer.Status != http.StatusOK || s.listed() && s.newest.Keys != nil {
		return answer
	}
	check := func(ctx context.Context) (body, error) { return body{}, c.checkRecorded(ctx, s, source) }
	return c.made(c.origin.past.live, recipe{channel: s.Channel, wrapping: source.ID()}, later, check, func(*body) web.Response { return answer })
}

// wrappingKey returns this host's, or nil if it has none or the newest slot's keys were made with another.
func (c *channel) wrappingKey(s *state) *wrapping.Key {
	source, err := c.origin.options.Wrapping.Key()
	if err != nil || s.listed() && s.newest.Keys != nil && s.newest.Keys.WrappingID != source.ID() {
		return nil
	}
	return source
}

// checkRecorded compares a wrapping key with that of a recorded slot. It tries those that retention is likeliest to have kept.
func (c *channel) checkRecorded(ctx context.Context, s *state, source *wrapping.Key) error {
	ch := s.Channel
	slots := []timeline.Slot{min(s.Edge, ch.End-1), ch.First, ch.End - 1}
	for _, park := range ch.Holds {
		slots = append(slots, ch.SlotAt(park.From))
	}
	for _, n := range slots {
		if n < ch.First || n > ch.SlotAt(s.clock(c.origin.options.Now)) {
			continue
		}
		var l manifest.Listing
		if c.gather(ctx, s, n, n+1, &l) == nil && len(wrappingIDs(&l)) > 0 {
			return checkWrapping(source, &l)
		}
	}
	return errNoKey
}

// checkWrapping fails if any keys of a listing were made with another wrapping key.
func checkWrapping(source *wrapping.Key, l *manifest.Listing) error {
	if slices.ContainsFunc(wrappingIDs(l), func(id uint64) bool { return id != source.ID() }) {
		return errUnwrapped
	}
	return nil
}

func wrappingIDs(l *manifest.Listing) (ids []uint64) {
	var last outcome.InitName
	for _, row := range l.Rows {
		if name := row.RecordName(); name != last {
			last = name
			if keys := manifest.DecodedRecord(name.Digest, l.Inits[name]).Keys; keys != nil {
				ids = append(ids, keys.WrappingID)
			}
		}
	}
	return ids
}

func (c *channel) keysFrom(source *wrapping.Key, path []byte, request string) web.Response {
	if string(path) == manifest.LicenceFile {
		return c.licence(request, source)
	}
	id, err := hex.AppendDecode(nil, bytes.TrimSuffix(path, []byte(manifest.KeySuffix)))
	if err != nil || len(id) != 16 {
		return noPath
	}
	key := source.BuiltIn(c.name, [16]byte(id))
	return web.Response{Status: http.StatusOK, Type: "application/octet-stream", CacheControl: web.Unstorable, Body: key[:]}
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
