//go:build system

package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"lockstep/internal/archive/blob"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

const accessKey, secretKey, bucket = "test-key", "test-secret", "recordings"

func TestMain(m *testing.M) {
	// Packagers inherit these.
	if err := errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", accessKey), os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey), os.Unsetenv("AWS_SESSION_TOKEN")); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// seaweed is a real S3 server, behind a proxy that can make it slow or unreliable.
type seaweed struct {
	config.S3
	process *os.Process
	admin   *minio.Client
	trouble atomic.Pointer[func(w http.ResponseWriter, r *http.Request, server http.Handler)]
}

func startSeaweed(t *testing.T) *seaweed {
	t.Helper()
	dir, port := t.TempDir(), rig.Ports(t)
	identities := filepath.Join(dir, "s3.json")
	rig.Must(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`,
		accessKey, secretKey), 0o600))
	args := []string{
		"server", "-dir", dir, "-ip", "127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=32",
		"-s3", "-s3.config", identities, "-s3.port.iceberg=0",
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	server := exec.CommandContext(t.Context(), "weed", args...)
	server.Dir, server.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	server.Env = append(os.Environ(), "TMPDIR="+dir) // for its logs
	var log bytes.Buffer
	server.Stderr = &log
	started, ended := make(chan error), make(chan struct{})
	go func() {
		// Pdeathsig comes when the thread that forked ends, which another goroutine may make it do.
		runtime.LockOSThread()
		defer close(ended)
		started <- server.Start()
		_ = server.Wait() // it is killed when the test ends
	}()
	rig.Must(t, <-started)
	t.Cleanup(func() {
		if <-ended; t.Failed() {
			t.Logf("the end of SeaweedFS's log:\n%s", log.Bytes()[max(0, log.Len()-8<<10):])
		}
	})

	direct := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)}
	proxy := httputil.NewSingleHostReverseProxy(direct)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	s := &seaweed{process: server.Process}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trouble := s.trouble.Load(); trouble != nil && *trouble != nil {
			(*trouble)(w, r, proxy)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	s.S3 = config.S3{Endpoint: front.URL, Bucket: bucket}

	admin, err := minio.New(direct.Host, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	rig.Must(t, err)
	s.admin = admin
	rig.Eventually(t, time.Minute, func() error { return admin.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) })
	// A new SeaweedFS may take one write at once. It then holds the next for up to 20 s while it warms up, and fails some.
	ready := s.open(t, "ready")
	for range 2 {
		rig.Eventually(t, time.Minute, func() error { return blob.Write(t.Context(), ready.Replace, "ready", make([]byte, 4096)) })
	}
	return s
}

func (s *seaweed) under(prefix string) *config.S3 {
	where := s.S3
	where.Prefix = prefix
	return &where
}

func (s *seaweed) open(t *testing.T, prefix string) blob.Store {
	t.Helper()
	store, err := blob.NewS3(*s.under(prefix))
	rig.Must(t, err)
	return store
}

func (s *seaweed) misbehave(trouble func(w http.ResponseWriter, r *http.Request, server http.Handler)) {
	s.trouble.Store(&trouble)
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
}

func TestS3Backend(t *testing.T) {
	t.Parallel()
	s := startSeaweed(t)
	var opened int
	testBackend(t, func(t *testing.T) blob.Store {
		opened++
		return s.open(t, fmt.Sprint("suite/", opened))
	})

	// What follows is behaviour that S3 documents and SeaweedFS does not show by itself.
	t.Run("short pages", func(t *testing.T) {
		store := s.open(t, "pages")
		b, keys := backend{t, store, store}, []string{"a/1", "a/2", "a/3", "a/4", "a/5"}
		for _, key := range keys {
			rig.Must(t, b.put(key, nil))
		}
		s.misbehave(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			next := len(r.FormValue("continuation-token")) // an empty page, then one key on each
			_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>",
				next < len(keys), strings.Repeat("t", next+1))
			if next > 0 {
				_, _ = fmt.Fprintf(w, "<Contents><Key>pages/%s</Key></Contents>", keys[next-1])
			}
			_, _ = fmt.Fprint(w, "</ListBucketResult>")
		})
		defer s.misbehave(nil)
		b.expectList("a", "", 4, keys[:4])
		b.expectList("a", "", 9, keys)
	})
	t.Run("an error is no verdict", func(t *testing.T) {
		store := s.open(t, "errors")
		defer s.misbehave(nil)
		for code, status := range map[string]int{"ConditionalRequestConflict": 409, "SlowDown": 503, "NoSuchBucket": 404, "AccessDenied": 403} {
			s.misbehave(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { refuse(w, status, code) })
			_, getErr := store.Get(t.Context(), "a", 0, 1)
			_, listErr := store.List(t.Context(), "a", "", 1)
			for _, err := range []error{getErr, listErr, backend{t, store, store}.put("a", []byte("x")), store.Delete(t.Context(), "a")} {
				if err == nil || errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrExists) {
					t.Errorf("%s gave %v", code, err)
				}
			}
		}
	})
}
