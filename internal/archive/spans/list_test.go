package spans

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// BenchmarkAgedArchive lists a channel that has a week of recordings, with a key for each minute. A packager lists a page
// of each channel in every seven spans, and finds its newest index for each span that it deletes. See journal/aged-archives.md.
func BenchmarkAgedArchive(b *testing.B) {
	const span, spans, first = 30, 7 * 24 * 60, 900_000_000
	ch := &config.Channel{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), First: first, End: config.Forever}
	for _, name := range []string{"1080p", "720p", "540p", "360p", "234p", "audio"} {
		ch.Tracks = append(ch.Tracks, config.Track{Name: name})
	}
	var keys []string
	for from := timeline.Slot(first); from < first+span*spans; from += span {
		keys = append(keys, object.Indexes(ch).Key(from), object.InitKey(ch, 0, outcome.Of(fmt.Append(nil, from)).Digest))
		for track := range ch.Tracks {
			keys = append(keys, object.TrackKey(ch, track, from, from+span))
		}
	}
	slices.Sort(keys)
	for name, store := range map[string]blob.Reader{"folder": folderOf(b, keys), "bucket": bucketOf(b, keys)} {
		own := &reader.Reader{Reader: store}
		b.Run(name+"/page", func(b *testing.B) {
			for b.Loop() {
				page, err := List(b.Context(), own, reconcile.Grid{Channel: ch, Span: span}, first+span*spans/2)
				if err != nil || len(page.Whole) != 2 || page.Whole[1]-page.Whole[0] < span*(blob.MaxList-1) {
					b.Fatal(page, err)
				}
			}
		})
		b.Run(name+"/newest", func(b *testing.B) {
			for b.Loop() {
				if last, _, err := own.Last(b.Context(), object.Indexes(ch), object.MaxSlot); last != first+span*(spans-1) {
					b.Fatal(last, err)
				}
			}
		})
	}
}

func folderOf(b *testing.B, keys []string) blob.Reader {
	root := b.TempDir()
	for _, key := range keys {
		name := filepath.Join(root, key)
		_ = os.MkdirAll(filepath.Dir(name), 0o750) // or the write fails
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			b.Fatal(err)
		}
	}
	return blob.NewFolder(root)
}

// bucketOf answers listings with the fields that Amazon's have. It keeps its answers, so that only the client is timed.
func bucketOf(b *testing.B, keys []string) blob.Reader {
	b.Setenv("AWS_ACCESS_KEY_ID", "key")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	answers := map[string][]byte{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answers[r.URL.RawQuery] == nil {
			answer, owner, limit := []byte("<ListBucketResult>"), "", 0
			if r.FormValue("fetch-owner") != "" {
				owner = "<Owner><ID>" + strings.Repeat("a", 64) + "</ID></Owner>"
			}
			_, _ = fmt.Sscan(r.FormValue("max-keys"), &limit)
			for _, key := range keys {
				if limit > 0 && key > r.FormValue("start-after") && strings.HasPrefix(key, r.FormValue("prefix")) {
					limit--
					answer = fmt.Appendf(answer, `<Contents><Key>%s</Key><LastModified>2027-01-01T00:00:00.000Z</LastModified><ETag>&quot;%032d&quot;</ETag>`+
						`<ChecksumAlgorithm>CRC32C</ChecksumAlgorithm><ChecksumType>FULL_OBJECT</ChecksumType><Size>1000000</Size>%s<StorageClass>STANDARD</StorageClass></Contents>`, key, 0, owner)
				}
			}
			answers[r.URL.RawQuery] = append(answer, "</ListBucketResult>"...)
		}
		_, _ = w.Write(answers[r.URL.RawQuery])
	}))
	b.Cleanup(server.Close)
	bucket, err := blob.NewS3(config.S3{Endpoint: server.URL, Bucket: "bucket", Region: "here"})
	if err != nil {
		b.Fatal(err)
	}
	return bucket
}
