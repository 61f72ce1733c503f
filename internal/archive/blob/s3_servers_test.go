package blob

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// oddBucket is a server of one object that knows no aws-chunked uploads, and wants a length with each.
type oddBucket struct {
	keep     func([]byte) []byte // of a PUT's body; nil for no object
	noRanges bool

	mu     sync.Mutex
	object []byte
}

func (b *oddBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch body, _ := io.ReadAll(r.Body); {
	case r.Method == http.MethodPut && r.ContentLength < 0:
		refuse(w, http.StatusLengthRequired, "MissingContentLength")
	case r.Method == http.MethodPut:
		b.object = b.keep(body)
	case b.object == nil:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		if b.noRanges {
			r.Header.Del("Range")
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(b.object))
	}
}

func openAt(t *testing.T, server http.Handler) Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	running := httptest.NewServer(server)
	t.Cleanup(running.Close)
	store, err := Open(config.Archive{S3: &config.S3{Endpoint: running.URL, Region: "here", Bucket: "bucket"}})
	must(t, err)
	return store
}

func TestAWriteThatCannotBeReadBackHasFailed(t *testing.T) {
	for name, keep := range map[string]func([]byte) []byte{
		"framing kept": bytes.Clone,
		"cut":          func(b []byte) []byte { return b[:len(b)/2] },
		"dropped":      func([]byte) []byte { return nil },
	} {
		store := openAt(t, &oddBucket{keep: keep})
		if err := Write(t.Context(), store.Put, "a", make([]byte, chunkBytes+1)); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSmallAndEmptyObjectsGoAsPlainBodiesWithALength(t *testing.T) {
	bucket := &oddBucket{keep: bytes.Clone}
	store := openAt(t, bucket)
	for _, body := range []string{"", "some bytes"} {
		if err := Write(t.Context(), store.Replace, "a", []byte(body)); err != nil || string(bucket.object) != body {
			t.Errorf("%q arrived as %q: %v", body, bucket.object, err)
		}
	}
}

func TestARangeIsCutFromAWholeObject(t *testing.T) {
	store := openAt(t, &oddBucket{noRanges: true, object: []byte("0123456789")})
	for offset, want := range map[int64]string{0: "012", 4: "456", 8: "89", 20: ""} {
		if got, err := Read(t.Context(), store, "a", offset, 3); err != nil || string(got) != want {
			t.Errorf("at %d: %q, %v", offset, got, err)
		}
	}
}

func TestOnlyTheBucketsOwn404IsAMissingObject(t *testing.T) {
	if _, err := Read(t.Context(), openAt(t, http.NotFoundHandler()), "a", 0, 1); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("a proxy's 404 gave %v", err)
	}
	if _, err := Read(t.Context(), openAt(t, &oddBucket{}), "a", 0, 1); !errors.Is(err, ErrNotFound) {
		t.Errorf("the bucket's own gave %v", err)
	}
}
