// Package archive_test holds one suite for every archive backend, and runs clusters that record.
package archive_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func TestFolderBackend(t *testing.T) {
	testBackend(t, func(t *testing.T) blob.Store { return blob.NewFolder(filepath.Join(t.TempDir(), "new")) })
}

// backend is a store, and the way that it is read: directly, or as another region does.
type backend struct {
	*testing.T
	store  blob.Store
	reader blob.Reader
}

// testBackend checks all that the archive assumes of a store. open returns an empty one.
func testBackend(t *testing.T, open func(*testing.T) blob.Store) {
	for name, test := range map[string]func(backend){
		"ranges": testRanges, "never replaces": testNeverReplaces, "racing writers": testRacingWriters,
		"broken write": testBrokenWrite, "listing": testListing, "delete": testDelete, "names": testNames,
	} {
		t.Run(name, func(t *testing.T) {
			store := open(t)
			test(backend{t, store, store})
		})
		t.Run(name+" from afar", func(t *testing.T) {
			store := open(t)
			server := httptest.NewServer(blob.Handler(store))
			defer server.Close()
			test(backend{t, store, blob.Remote{Client: server.Client(), URL: server.URL}})
		})
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b)
	return b
}

// put hides the reader's type, since the archive's bodies cannot be rewound.
func (b backend) put(key string, body []byte) error {
	return b.store.Put(b.Context(), key, int64(len(body)), io.MultiReader(bytes.NewReader(body)))
}

func (b backend) expect(key string, want []byte) {
	b.Helper()
	if got, err := blob.Read(b.Context(), b.reader, key, 0, 1<<30); err != nil || !bytes.Equal(got, want) {
		b.Fatalf("%s: got %d bytes and %v, want the %d that were written", key, len(got), err, len(want))
	}
}

func (b backend) expectMissing(key string) {
	b.Helper()
	if _, err := blob.Read(b.Context(), b.reader, key, 0, 1); !errors.Is(err, blob.ErrNotFound) {
		b.Fatalf("%s: %v", key, err)
	}
}

func (b backend) expectList(dir, after string, limit int, want []string) {
	b.Helper()
	if got, err := b.reader.List(b.Context(), dir, after, limit); err != nil || !slices.Equal(got, want) {
		b.Fatalf("%d keys of %s after %q: %v\ngot  %.300s\nwant %.300s", limit, dir, after, err, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func testRanges(b backend) {
	for _, size := range []int{0, 100, 256<<10 - 1, 256 << 10, 1 << 20, 9<<20 + 17} {
		key, body := fmt.Sprint("a/", size), randomBytes(size)
		b.expectMissing(key)
		rig.Must(b, b.put(key, body))
		rig.Must(b, b.store.Settle(b.Context(), key))
		b.expect(key, body)
		for _, r := range [][2]int{{0, 1}, {size / 2, 10}, {max(size-1, 0), 5}, {size, 5}, {size + 9, 1}} {
			got, err := blob.Read(b.Context(), b.reader, key, int64(r[0]), int64(r[1]))
			if err != nil || !bytes.Equal(got, body[min(r[0], size):min(r[0]+r[1], size)]) {
				b.Errorf("range %v of %d bytes: %x, %v", r, size, got, err)
			}
		}
	}
}

func testNeverReplaces(b backend) {
	rig.Must(b, b.put("a/b", []byte("first")))
	if err := b.put("a/b", []byte("second")); !errors.Is(err, blob.ErrExists) {
		b.Errorf("a second write gave %v", err)
	}
	b.expect("a/b", []byte("first"))
	rig.Must(b, b.store.Replace(b.Context(), "a/b", 5, bytes.NewReader([]byte("third"))))
	b.expect("a/b", []byte("third"))
}

// Packagers that race write the same bytes, so it does not matter how many are told that they won.
func testRacingWriters(b backend) {
	body := randomBytes(1 << 20)
	var writers errgroup.Group
	var wins atomic.Int32
	for range 8 {
		writers.Go(func() error {
			if b.put("a/b", body) == nil {
				wins.Add(1)
			}
			return nil
		})
	}
	if _ = writers.Wait(); wins.Load() == 0 {
		b.Error("no writer won")
	}
	b.expect("a/b", body)
}

func testBrokenWrite(b backend) {
	body := randomBytes(9 << 20)
	for _, sent := range []int{0, 100, 8 << 20, len(body) - 1} {
		for _, end := range []error{io.EOF, errors.New("the source failed")} {
			broken := func() io.Reader { return io.MultiReader(bytes.NewReader(body[:sent]), iotest.ErrReader(end)) }
			if b.store.Put(b.Context(), "a/b", int64(len(body)), broken()) == nil {
				b.Fatalf("a write that ended after %d bytes succeeded", sent)
			}
		}
	}
	b.expectMissing("a/b")
	b.expectList("a", "", 10, nil)
	rig.Must(b, b.put("a/b", body))
	if b.store.Replace(b.Context(), "a/b", 10, iotest.ErrReader(io.ErrClosedPipe)) == nil {
		b.Error("a replacement with no bytes succeeded")
	}
	b.expect("a/b", body)
}

// The keys have the archive's shape: two levels of folders, with names of one length.
func testListing(b backend) {
	var keys []string
	for i := range blob.MaxList + 10 {
		keys = append(keys, fmt.Sprintf("ch/index/%d/%d/%04d.idx", 2*(i/500)+1, 2*(i%500/125)+1, 2*i+1))
	}
	var writers errgroup.Group
	writers.SetLimit(16)
	for _, key := range append([]string{"ch/index2/1/1/x", "ch/expired/1/1/x", "ch2/index/1/1/x"}, keys...) {
		writers.Go(func() error { return b.put(key, nil) })
	}
	rig.Must(b, writers.Wait())

	b.expectList("ch/none", "", 5, nil)
	b.expectList("ch/index", "", 5*blob.MaxList, keys[:blob.MaxList])
	for _, after := range []string{
		"", keys[0], keys[124], keys[499], keys[999], keys[len(keys)-1], "ch/index/0/0/0000.idx", "ch/index/1/1/0004.idx",
		"ch/index/1/2/0000.idx", "ch/index/1/9/0000.idx", "ch/index/2/5/0000.idx", "ch/index/3/3/9999.idx", "ch/index/9/9/9999.idx",
	} {
		rest := keys[len(keys):]
		if i := slices.IndexFunc(keys, func(key string) bool { return key > after }); i >= 0 {
			rest = keys[i:]
		}
		for _, limit := range []int{1, 16, 600} {
			b.expectList("ch/index", after, limit, rest[:min(limit, len(rest))])
		}
	}
}

func testDelete(b backend) {
	for _, key := range []string{"a/1/1/x", "a/1/2/x", "a/2/1/x"} {
		rig.Must(b, b.put(key, []byte(key)))
	}
	for _, key := range []string{"a/1/1/x", "a/1/1/x", "a/1/2/x", "never/written"} {
		rig.Must(b, b.store.Delete(b.Context(), key))
		b.expectMissing(key)
	}
	b.expectList("a", "", 1, []string{"a/2/1/x"}) // past the emptied folders
	rig.Must(b, b.put("a/1/1/x", []byte("again")))
	b.expect("a/1/1/x", []byte("again"))
}

func testNames(b backend) {
	for _, key := range []string{"", "../x", "/x", "a/../../x", ".partial/x"} {
		if _, err := blob.Read(b.Context(), b.reader, key, 0, 1); err == nil || b.put(key, nil) == nil {
			b.Errorf("%q is taken for a name", key)
		}
	}
}

func TestSweepRemovesOnlyWritesThatWereAbandoned(t *testing.T) {
	dir := t.TempDir()
	for _, partials := range []string{".partial", ".partial/A"} { // earlier releases used the first
		old, recent := filepath.Join(dir, partials, "old"), filepath.Join(dir, partials, "recent")
		rig.Must(t, errors.Join(os.Mkdir(filepath.Dir(old), 0o750), os.WriteFile(old, nil, 0o600), os.WriteFile(recent, nil, 0o600),
			os.Chtimes(old, time.Time{}, time.Now().Add(-time.Hour)), blob.NewFolder(dir).Sweep(t.Context())))
		if left, _ := filepath.Glob(filepath.Join(dir, partials, "*")); !slices.Equal(left, []string{recent}) {
			t.Errorf("left %v", left)
		}
	}
}

func TestAProxysNotFoundIsNotAMissingObject(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	if _, err := (blob.Remote{Client: server.Client(), URL: server.URL}).Get(t.Context(), "a", 0, 1); err == nil || errors.Is(err, blob.ErrNotFound) {
		t.Error(err)
	}
}

func TestAnS3ArchiveThatCannotWorkIsRefused(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for bucket, cause := range map[string]string{"recordings": "AWS_ACCESS_KEY_ID", "recordings--usw2-az1--x-s3": "directory bucket"} {
		if _, err := blob.NewS3(config.S3{Endpoint: "http://127.0.0.1:1", Bucket: bucket}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", bucket, err)
		}
	}
}
