package archive

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/test/openbug"
)

// unupgradedWorld is a world whose packagers have no route for the segments that they hold, as those of 1de96a6f have none.
type unupgradedWorld struct{ *world }

func (u unupgradedWorld) Client(string) *http.Client { return &http.Client{Transport: u} }

func (u unupgradedWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, "/held") {
		return u.world.RoundTrip(r)
	}
	answer := httptest.NewRecorder()
	http.NotFound(answer, r)
	return answer.Result(), nil
}

func TestSalvageNamesThePackagersThatCannotSayWhatTheyHold(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keep = w.cluster.Regions[:1], true
		w.endAfter(6)
		w.lose(w.span(2))
		w.start("a1")
		w.run(9 * spanTime)
		v, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region("a"), unupgradedWorld{w}, true)
		w.must(err)
		if losses, err := v.Salvage(w.t.Context(), w.ch); err != nil || len(losses) != 2 {
			w.t.Fatalf("it gave up %v, with %v", losses, err)
		}
		if named := v.Unheard(); len(named) == 0 {
			openbug.Expect(w.t, "salvage-trusts-an-old-packagers-404", "names no packager").Error("it names no packager")
		} else if !slices.Equal(named, []string{"a1", "a2"}) {
			w.t.Errorf("it names %v", named)
		}
	})
}
