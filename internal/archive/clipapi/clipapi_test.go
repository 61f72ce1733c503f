package clipapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"lockstep/internal/archive/clip"
	"lockstep/internal/archive/clip/cliptest"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// packagers is regions of one packager each, with one recording. It is also the Credentials of an operator.
type packagers struct {
	*cliptest.Recording
	cluster config.Cluster
	servers map[string]*Server
	// diesAfter is how many bytes of an answer a packager delivers. With 0 it is down.
	diesAfter map[string]int64
	hung      string
}

func newPackagers(slots string) *packagers {
	ch := local.ReferenceChannel(0, 0.01, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	ch.Name = "news"
	p := &packagers{Recording: cliptest.NewRecording(ch, slots), servers: map[string]*Server{}}
	for _, name := range []string{"north", "south", "east"} {
		p.cluster.Regions = append(p.cluster.Regions, config.Region{Name: name, Packagers: []config.Packager{{Name: name, Address: name}}})
		p.servers[name] = NewServer(Options{
			Recordings: p.Get, Channel: func(string) *config.Channel { return p.Channel }, Archives: func() reader.Set { return reader.Set{} },
			Cluster:   func() *config.Cluster { return new(config.Cluster) },
			Takedowns: func() config.Takedowns { return nil }, Overloaded: func() bool { return false }, Log: slog.New(slog.DiscardHandler),
		})
	}
	return p
}

func (p *packagers) query() Query {
	return Query{Channel: p.Channel.Name, Start: p.Channel.Start(p.Channel.First), End: p.Channel.Start(p.Channel.First + timeline.Slot(len(p.Rows)))}
}

// call makes a call with a certificate of some unit. cut reports whether the server broke off its answer.
func (p *packagers) call(ctx context.Context, packager, user, unit, uri string) (answer *httptest.ResponseRecorder, cut bool) {
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, uri, nil)
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: user, OrganizationalUnit: []string{unit}}}}}
	answer = httptest.NewRecorder()
	mux := http.NewServeMux()
	mux.Handle(Pattern, p.servers[packager])
	defer func() { cut = recover() != nil }()
	mux.ServeHTTP(answer, request)
	return answer, false
}

func (p *packagers) Multiplexed(string) *http.Client { return &http.Client{Transport: p} }

func (p *packagers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == p.hung {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	most, dies := p.diesAfter[r.URL.Host]
	if dies && most == 0 {
		return nil, errors.New("connection refused")
	}
	answer, _ := p.call(r.Context(), r.URL.Host, "maria", "limited-operator", r.URL.RequestURI())
	response := answer.Result()
	if dies {
		response.Body = io.NopCloser(io.MultiReader(io.LimitReader(response.Body, most), iotest.ErrReader(io.ErrUnexpectedEOF)))
	}
	return response, nil
}

func (p *packagers) download(t *testing.T) (Head, []byte, error) {
	file, err := Download(t.Context(), &p.cluster, p, p.query())
	if err != nil {
		return Head{}, nil, err
	}
	defer func() { _ = file.Close() }()
	body, err := io.ReadAll(file)
	return file.Head, body, err
}

func TestADownloadIsTheCommandsFileWhicheverPackagersDie(t *testing.T) {
	p := newPackagers("xx-xx")
	q := p.query()
	file, err := os.Create(filepath.Join(t.TempDir(), "clip.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	_, exporting := clip.Export(t.Context(), clip.Request{Origin: &url.URL{Path: "/"}, Recordings: p.Get, Channel: q.Channel, Start: q.Start, End: q.End}, file)
	want, reading := io.ReadAll(file)
	err = errors.Join(exporting, reading, file.Close())
	if err != nil {
		t.Fatal(err)
	}
	size := int64(len(want))
	for _, p.diesAfter = range []map[string]int64{nil, {"north": 0}, {"north": size / 2, "south": size / 3}, {"north": 1, "south": size - 1}} {
		head, got, err := p.download(t)
		if err != nil || !bytes.Equal(got, want) || head.Summary.Bytes != size || len(head.Summary.Gaps) != 2 || head.Filename != "news-20300101T000000Z.mp4" {
			t.Errorf("with %v: %d of %d bytes, %+v: %v", p.diesAfter, len(got), size, head, err)
		}
	}
}

func TestADownloadPassesOverAPackagerThatHasJustHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPackagers("xx")
		p.hung = "north"
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		file, err := Download(ctx, &p.cluster, p, p.query())
		if err != nil {
			t.Fatal(err)
		}
		_ = file.Close()
	})
}

func TestTwoPackagersFilesAreJoinedOnlyIfTheyAreTheSame(t *testing.T) {
	p := newPackagers("x-x")
	p.diesAfter = map[string]int64{"north": 9000, "east": 0}
	p.servers["south"].options.Recordings = cliptest.NewRecording(p.Channel, "xxx").Get
	_, got, err := p.download(t)
	if len(got) != 9000 || !strings.Contains(fmt.Sprint(err), "south: its file differs") {
		t.Errorf("got %d bytes: %v", len(got), err)
	}
}

func TestRefusalsHaveTheirStatusAndCause(t *testing.T) {
	p, gaps := newPackagers("xx"), newPackagers("--")
	good := p.query().URI()
	for _, c := range []struct {
		at        *packagers
		unit, uri string
		status    int
		cause     string
	}{
		{p, "reader", good, 403, "role operator"},
		{p, "store", good, 403, "role operator"},
		{p, "operator", "/v1/channels/news/clip?end=5", 400, "start="},
		{p, "operator", "/v1/channels/news/clip?start=5&end=5", 400, "after the start"},
		{p, "operator", good + "&output=live", 400, "unknown parameter"},
		{p, "operator", "/v1/channels/news/clip?start=0&end=901", 422, "15 minutes"},
		{p, "operator", good + "&audio=audio,latin", 422, "no such track"},
		{p, "operator", good + "&video=../news/1080p", 422, "no such track"},
		{p, "operator", "/v1/channels/other/clip?start=0&end=9", 404, "no such channel"},
		{gaps, "operator", good, 422, "is a gap"},
	} {
		answer, _ := c.at.call(t.Context(), "north", "maria", c.unit, c.uri)
		if answer.Code != c.status || !strings.Contains(answer.Body.String(), c.cause) {
			t.Errorf("%s as %s: %d %.200s", c.uri, c.unit, answer.Code, answer.Body)
		}
	}
}

func TestATakedownStopsADownloadThatHasBeenReadAhead(t *testing.T) {
	p := newPackagers("xxxx")
	var asked atomic.Int32
	p.servers["north"].options.Takedowns = func() config.Takedowns {
		if asked.Add(1) <= 2 {
			return nil
		}
		return config.Takedowns{{Channel: p.Channel.Name, From: p.Channel.First + 3, To: p.Channel.First + 4}}
	}
	answer, cut := p.call(t.Context(), "north", "maria", "operator", p.query().URI())
	if !cut || asked.Load() != 3 {
		t.Errorf("it sent %d of %s bytes", answer.Body.Len(), answer.Header().Get("Content-Length"))
	}
}

func TestCallsAreLimitedForAUserAndForAPackager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPackagers("x")
		release := make(chan struct{})
		p.servers["north"].options.Recordings = func(ctx context.Context, from *url.URL) (int, []byte, error) {
			<-release
			return p.Get(ctx, from)
		}
		expect := func(user string, status int) {
			answer, _ := p.call(t.Context(), "north", user, "operator", p.query().URI())
			if answer.Code != status {
				t.Errorf("%s got %d, want %d", user, answer.Code, status)
			}
		}
		var calls sync.WaitGroup
		for _, user := range []string{"maria", "omar"} {
			for range MaxCallsOfUser {
				calls.Go(func() { expect(user, http.StatusOK) })
			}
			synctest.Wait()
			expect(user, http.StatusTooManyRequests)
		}
		expect("priya", http.StatusTooManyRequests)
		_, _, err := p.download(t)
		if err != nil {
			t.Errorf("a client should go on to another packager: %v", err)
		}
		close(release)
		calls.Wait()
		expect("maria", http.StatusOK)
	})
}

func TestClipsShareOnePaceAndSlowDownUnderOverload(t *testing.T) {
	for overloaded, want := range map[bool]time.Duration{false: 4 * time.Second, true: 40 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			segment := make([]byte, 10e6)
			s := NewServer(Options{
				Recordings: func(context.Context, *url.URL) (int, []byte, error) { return http.StatusOK, segment, nil },
				Overloaded: func() bool { return overloaded },
			})
			began := time.Now()
			var reads sync.WaitGroup
			for range 100 {
				reads.Go(func() { _, _, _ = s.readAtPace(t.Context(), nil) })
			}
			reads.Wait()
			if got := time.Since(began).Round(time.Second); got != want {
				t.Errorf("a gigabyte took %v, want %v", got, want)
			}
		})
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("start=2030-01-01T00:00:00Z&end=1893456020.5&audio=en,es&audio=fr&video=720p")
	f.Fuzz(func(t *testing.T, text string) {
		values, _ := url.ParseQuery(text)
		for _, query := range []string{text, values.Encode()} {
			q, err := ParseQuery("news", query)
			if length := q.End.Sub(q.Start); err == nil && (length <= 0 || length > MaxLength) {
				t.Errorf("it takes a range of %v", length)
			}
		}
	})
}

func TestAParameterThatCannotBeReadIsNotDropped(t *testing.T) {
	for more, valid := range map[string]bool{"audio=en&audio=de": true, "video=%zz": false, "video=hd;x": false, "end=1700000020": false} {
		if _, err := ParseQuery("news", "start=1700000000&end=1700000010&"+more); (err == nil) != valid {
			t.Errorf("%s: %v", more, err)
		}
	}
}
