package verdict

import (
	"fmt"
	"net/http"

	"lockstep/audit/record"
)

// caching checks that a packager lets no cache keep what may change: an error, or a live manifest beyond its lease.
func (j *judge) caching() {
	check := func(e record.Exchange, slot int64, longest int32) {
		if e.Status != 0 && j.site(e.Node) < 0 {
			j.require(e.MaxAge <= longest, Cacheable, slotKey(e.Channel, e.Track, slot), e.Got(), func() string {
				return fmt.Sprintf("%s, and a cache may keep that for %d s", j.answer(e), e.MaxAge)
			})
		}
	}
	for _, m := range j.Manifests {
		switch {
		case m.Status != http.StatusOK, m.Form == record.Plain, m.Form == record.Event:
			check(m.Exchange, m.Last, 0)
		case m.Form == record.Blocking:
			check(m.Exchange, m.Last, 1)
		}
	}
	for _, b := range j.Bodies {
		if b.Status != http.StatusOK && b.Status != http.StatusGone {
			check(b.Exchange, b.Slot, 0)
		}
	}
}
