package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// mockBucket returns a store whose every request goes to answer, on loopback.
func mockBucket(t *testing.T, where config.S3, answer http.HandlerFunc) *S3 {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		answer(w, r)
	}))
	t.Cleanup(server.Close)
	where.Endpoint, where.Bucket = server.URL, "bucket"
	store, err := NewS3(where)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestSlowDownIsRetried(t *testing.T) {
	var requests atomic.Int64
	store := mockBucket(t, config.S3{Region: "here"}, func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1)%2 == 1 {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		} else {
			_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		}
	})
	_, getErr := Read(t.Context(), store, "a", 0, 1)
	_, listErr := store.List(t.Context(), "a", "", 1)
	if err := errors.Join(getErr, listErr, Write(t.Context(), store.Put, "a", []byte("x"))); err != nil || requests.Load() != 6 {
		t.Errorf("after %d requests: %v", requests.Load(), err)
	}
}

func TestEveryPutHasAChecksumAndIsSignedForTheBucketsOwnRegion(t *testing.T) {
	store := mockBucket(t, config.S3{}, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("location"):
			_, _ = io.WriteString(w, "<LocationConstraint>eu-north-1</LocationConstraint>")
		case !strings.Contains(r.Header.Get("Authorization"), "/eu-north-1/"):
			refuse(w, http.StatusBadRequest, "AuthorizationHeaderMalformed")
		case cmp.Or(r.Header.Get("Content-Md5"), r.Header.Get("X-Amz-Trailer")) == "":
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		}
	})
	for _, size := range []int{0, 100, chunkBytes + 1} {
		if err := Write(t.Context(), store.Put, "a", make([]byte, size)); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestARolesKeysAreRenewed(t *testing.T) {
	var issued atomic.Int64
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `{"AccessKeyId": "role%d", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`,
			issued.Add(1), time.Now().Add(-time.Second).Format(time.RFC3339))
	}))
	defer issuer.Close()
	// With the full address set and these not, the library asks the issuer above and nobody else.
	for _, name := range []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL)
	store := mockBucket(t, config.S3{Region: "here", Role: true}, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), fmt.Sprintf("=role%d/", issued.Load())) {
			refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
		}
	})
	if err := errors.Join(Write(t.Context(), store.Put, "a", nil), Write(t.Context(), store.Put, "b", nil)); err != nil || issued.Load() < 2 {
		t.Errorf("with %d keys issued: %v", issued.Load(), err)
	}
}

func TestABucketWithVersionsNeedsALifecycleRule(t *testing.T) {
	const rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"
	for _, c := range []struct {
		versioning, rules string
		want              error
	}{
		{"", "", nil},
		{"Enabled", "", ErrKeepsVersions},
		{"Enabled", fmt.Sprintf(rule, "south/"), ErrKeepsVersions},
		{"Enabled", strings.Replace(rule, "<Prefix>%s</Prefix>", "<Tag><Key>tmp</Key><Value>1</Value></Tag>", 1), ErrKeepsVersions},
		{"Enabled", strings.Replace(rule, "<Prefix>%s</Prefix>", "<And><ObjectSizeLessThan>9</ObjectSizeLessThan></And>", 1), ErrKeepsVersions},
		{"Enabled", strings.Replace(fmt.Sprintf(rule, ""), "</NoncurrentDays>", "</NoncurrentDays><NewerNoncurrentVersions>1</NewerNoncurrentVersions>", 1), ErrKeepsVersions},
		{"Enabled", fmt.Sprintf(rule, "north/"), nil},
	} {
		store := mockBucket(t, config.S3{Region: "here", Prefix: "north"}, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("versioning"):
				_, _ = fmt.Fprintf(w, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", c.versioning)
			case c.rules == "":
				refuse(w, http.StatusNotFound, "NoSuchLifecycleConfiguration")
			default:
				_, _ = io.WriteString(w, c.rules)
			}
		})
		if err := store.Sweep(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestDeletingAMissingObjectIsDone(t *testing.T) {
	for code, done := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		store := mockBucket(t, config.S3{Region: "here"}, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, code) })
		if err := store.Delete(t.Context(), "a"); done != (err == nil) {
			t.Errorf("%s gives %v", code, err)
		}
	}
	if err := mockBucket(t, config.S3{Region: "here"}, http.NotFound).Delete(t.Context(), "a"); err == nil {
		t.Error("a proxy's 404 passes for a deletion")
	}
}
