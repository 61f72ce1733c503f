package segments

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/wire"
)

// ProxyPattern is where an owner serves segments to the other packagers of its region.
const ProxyPattern = "GET /segments/{channel}/{track}/{slot}/{choice}"

// proxyPath names the choice too, since a proxy may have it from the other owner a moment sooner.
func proxyPath(ref Ref, choice outcome.Choice) string {
	var c codec.Coder
	fields.Choice(&c, &choice)
	return fmt.Sprintf("/segments/%s/%d/%d/%s", ref.Channel.Name, ref.Track, ref.Slot, base64.RawURLEncoding.EncodeToString(c.Buf))
}

func parseProxyPath(r *http.Request, ch *config.Channel) (d Decided, ok bool) {
	track, badTrack := strconv.ParseUint(r.PathValue("track"), 10, 8)
	slot, badSlot := strconv.ParseInt(r.PathValue("slot"), 10, 64)
	coded, badChoice := base64.RawURLEncoding.DecodeString(r.PathValue("choice"))
	c := codec.Reader(coded)
	fields.Choice(c, &d.Choice)
	d.Ref = Ref{Channel: ch, Track: int(track), Slot: slot}
	wellFormed := badTrack == nil && badSlot == nil && badChoice == nil && c.Err() == nil
	return d, wellFormed && ch != nil && d.Track < len(ch.Tracks) && !d.Choice.IsGap()
}

// Proxies answers ProxyPattern. It checks no credential. A proxy that asks a second owner has passed over
// the first, so no request goes on to another owner, and packagers whose files differ form no loop.
func (s *Cache) Proxies(channel func(name string) *config.Channel) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d, ok := parseProxyPath(r, channel(r.PathValue("channel")))
		if !ok {
			http.Error(w, "this packager's cluster file has no such segment", http.StatusBadRequest)
			return
		}
		if d.IsProtected() {
			http.Error(w, "a protected channel's media is served only encrypted", http.StatusForbidden)
			return
		}
		class := &s.rewind
		if wire.PriorityOf(r) == wire.Live {
			class = &s.live
			s.watch(d.Ref)
		}
		segment := s.cached(d.key())
		if segment == nil {
			loaded := make(chan *Segment, 1)
			s.load(read{class: class, Ref: d.Ref, chosen: known(d.Choice)}, func(segment *Segment, _ error) { loaded <- segment })
			select {
			case segment = <-loaded:
			case <-r.Context().Done():
			}
		}
		if segment == nil {
			http.Error(w, "this packager is busy, or nobody delivered the segment", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(segment.Bytes)))
		_, _ = w.Write(segment.Bytes) // a proxy that has left needs no answer
	})
}
