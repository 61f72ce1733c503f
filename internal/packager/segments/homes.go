package segments

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"

	"lockstep/internal/base/codec"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/fields"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
)

// GuestPattern is where a home serves segments to the other packagers of its region.
const GuestPattern = "GET /segments/{channel}/{track}/{slot}/{choice}"

// guestPath names the choice too, since a guest may have it from the other home a moment sooner.
func guestPath(ref Ref, choice outcome.Choice) string {
	var c codec.Coder
	fields.Choice(&c, &choice)
	return fmt.Sprintf("/segments/%s/%d/%d/%s", ref.Channel.Name, ref.Track, ref.Slot, base64.RawURLEncoding.EncodeToString(c.Buf))
}

func parseGuestPath(r *http.Request, ch *config.Channel) (d Decided, ok bool) {
	track, badTrack := strconv.ParseUint(r.PathValue("track"), 10, 8)
	slot, badSlot := strconv.ParseInt(r.PathValue("slot"), 10, 64)
	coded, badChoice := base64.RawURLEncoding.DecodeString(r.PathValue("choice"))
	c := codec.Reader(coded)
	fields.Choice(c, &d.Choice)
	d.Ref = Ref{Channel: ch, Track: int(track), Slot: slot}
	wellFormed := badTrack == nil && badSlot == nil && badChoice == nil && c.Err() == nil
	return d, wellFormed && ch != nil && d.Track < len(ch.Tracks) && !d.Choice.IsGap()
}

// Guests answers GuestPattern. It checks no credential. A guest that asks a second home has passed over
// the first, so no request goes on to another home, and packagers whose files differ form no loop.
func (s *Shelf) Guests(channel func(name string) *config.Channel) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d, ok := parseGuestPath(r, channel(r.PathValue("channel")))
		if !ok {
			http.Error(w, "this packager's cluster file has no such segment", http.StatusBadRequest)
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
		_, _ = w.Write(segment.Bytes) // a guest that has left needs no answer
	})
}
