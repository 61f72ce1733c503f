package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep/internal/plan/config"
)

func TestMediaHasItsCRCIsSignedWithoutTLSAndIsRetried(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	media := bytes.Repeat([]byte("segment"), 128<<10)
	crc := binary.BigEndian.AppendUint32(nil, crc32.Checksum(media, crc32.MakeTable(crc32.Castagnoli)))
	for signed, newServer := range map[string]func(http.Handler) *httptest.Server{
		fmt.Sprintf("%x", sha256.Sum256(media)): httptest.NewServer,
		"UNSIGNED-PAYLOAD":                      httptest.NewTLSServer,
	} {
		var requests atomic.Int64
		server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			checked := r.Header.Get("X-Amz-Checksum-Crc32c") == base64.StdEncoding.EncodeToString(crc)
			if !bytes.Equal(body, media) || !checked || r.Header.Get("X-Amz-Content-Sha256") != signed {
				t.Errorf("%d bytes came with %v", len(body), r.Header)
			}
			if requests.Add(1) == 1 {
				refuse(w, http.StatusServiceUnavailable, "SlowDown")
			}
		}))
		t.Cleanup(server.Close)
		if server.TLS != nil {
			roots := filepath.Join(t.TempDir(), "roots.pem")
			must(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
			t.Setenv("SSL_CERT_FILE", roots)
		}
		store, err := NewS3(config.S3{Endpoint: server.URL, Region: "here", Bucket: "bucket"})
		must(t, err)
		must(t, Write(t.Context(), store.Put, "a", media))
		if requests.Load() != 2 {
			t.Errorf("it took %d requests", requests.Load())
		}
	}
}

func TestAReleasedBodyGivesNoMoreBytes(t *testing.T) {
	body, err := hold(strings.NewReader("some bytes"), 10)
	must(t, err)
	body.release()
	_, err = body.Seek(0, io.SeekStart)
	must(t, err)
	late, err := io.ReadAll(body)
	if err != nil || len(late) > 0 {
		t.Errorf("a late read got %q, %v", late, err)
	}
}
