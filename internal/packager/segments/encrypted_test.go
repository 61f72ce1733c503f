package segments_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// capitals stands for encryption.
type capitals struct{}

func (capitals) Encrypt(_ context.Context, _ segments.Protected, decided []byte) ([]byte, error) {
	return bytes.ToUpper(decided), nil
}

// proxy is a second packager, whose owner is the rig's.
type proxy struct {
	*rig
	cache *segments.Cache
	// before and after may change each exchange with the owner.
	before func(*http.Request)
	after  func(*httptest.ResponseRecorder)
}

func (r *rig) newProxy() *proxy {
	r.ch.Protect.Keys = config.BuiltInKeys
	p := &proxy{rig: r, before: func(*http.Request) {}, after: func(*httptest.ResponseRecorder) {}}
	p.cache = segments.NewCache(r.Context(), p, segments.NoKeeper{}, cacheBytes)
	return p
}

func (p *proxy) Owners(segments.Ref) []segments.Holder {
	client := &http.Client{Transport: p}
	return []segments.Holder{{Name: "owner", URL: "https://owner", Live: client, Low: client, IsOwner: true}}
}

func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	channel := func(string) *config.Channel { return p.ch }
	mux.Handle(segments.ProxyPattern, p.Proxies(channel))
	mux.Handle(segments.EncryptedPattern, p.EncryptedProxies(channel, capitals{}))
	p.before(request)
	mux.ServeHTTP(answer, request)
	if bytes.Contains(answer.Body.Bytes(), media) {
		p.Errorf("the owner gave clear media at %s", request.URL.Path)
	}
	p.after(answer)
	return answer.Result(), nil
}

// getsEncrypted loads so many parts from slot n through a cache.
func (r *rig) getsEncrypted(cache *segments.Cache, live bool, n timeline.Slot, parts int64) {
	r.Helper()
	trace := func(context.Context) (all []segments.Protected, _ error) {
		for i := range parts {
			all = append(all, segments.Protected{Decided: segments.Decided{Ref: r.ref(n + i), Choice: choice}})
		}
		return all, nil
	}
	done := make(chan struct{})
	cache.Encrypted(segments.Joint{Ref: r.ref(n), Parts: parts}, live, capitals{}, trace, func(got *segments.Segment, err error) {
		if err != nil || !bytes.Equal(got.Bytes, bytes.Repeat(bytes.ToUpper(media), int(parts))) {
			r.Errorf("slot %d is not its encrypted bytes; error %v", n, err)
		}
		close(done)
	})
	<-done
}

func TestARegionEncryptsEachPartOnce(t *testing.T) {
	for _, live := range []bool{true, false} {
		simulate(t, []*store{good(ms)}, func(r *rig) {
			first, second := r.newProxy().cache, r.newProxy().cache
			r.getsEncrypted(first, live, 5, 1)
			for _, cache := range []*segments.Cache{second, r.Cache, first} {
				r.getsEncrypted(cache, live, 4, 4)
			}
			byOwner, byProxies := r.Stats.Encrypted.Load(), first.Stats.Encrypted.Load()+second.Stats.Encrypted.Load()
			if reads := r.stores[0].reads.Load(); byOwner != 4 || byProxies != 0 || r.Stats.FromStores.Load() != 4 {
				t.Errorf("of 4 parts, the owner encrypted %d and the proxies %d, after %d reads", byOwner, byProxies, reads)
			}
		})
	}
}

func TestAProxyEncryptsWhatItsOwnerDoesNotDeliver(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*proxy)
		took  time.Duration
	}{
		"it hangs":      {func(p *proxy) { p.before = func(r *http.Request) { <-r.Context().Done() } }, time.Second + ms},
		"a byte is bad": {func(p *proxy) { p.after = func(answer *httptest.ResponseRecorder) { answer.Body.Bytes()[7]++ } }, 2 * ms},
		"it is asked for clear media": {func(p *proxy) {
			p.before = func(r *http.Request) { r.URL.Path, _, _ = strings.Cut(r.URL.Path, "/encrypted/") }
		}, ms},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []*store{good(ms)}, func(r *rig) {
				p, began := r.newProxy(), time.Now()
				c.spoil(p)
				r.getsEncrypted(p.cache, true, 1, 1)
				r.getsEncrypted(p.cache, true, 2, 1) // the owner is now asked last
				if took := time.Since(began); took != c.took+ms || p.cache.Stats.Encrypted.Load() != 2 {
					t.Errorf("it took %v, and the proxy encrypted %d", took, p.cache.Stats.Encrypted.Load())
				}
			})
		})
	}
}
