package keysource

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/spekemock"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

var (
	wrappingKey = wrapping.New([32]byte{1})
	systems     = []config.DRM{config.Widevine, config.PlayReady, config.FairPlay}
	channel     = &config.Channel{
		Name: "match", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever, Protect: config.Protection{Keys: "drm", Rotate: time.Minute},
		Tracks: []config.Track{
			{Kind: config.Video, Width: 3840, Height: 2160}, {Kind: config.Video, Width: 1920, Height: 1080},
			{Kind: config.Video, Width: 640, Height: 360}, {Kind: config.Audio}, {Kind: config.Text},
		},
	}
)

func clusterWith(t testing.TB, s config.KeyServer) *config.Cluster {
	return &config.Cluster{Credentials: t.TempDir(), KeyServers: map[string]config.KeyServer{"drm": s}}
}

func put(t testing.TB, c *config.Cluster, name, text string) {
	err := os.WriteFile(c.SecretPath(name), []byte(text), 0o600)
	if err != nil {
		t.Fatal(err)
	}
}

func fetch(t testing.TB, c *config.Cluster, n timeline.Slot) (*presentation.KeySet, error) {
	from, to := channel.KeyPeriod(n)
	return new(Sources).Fetch(t.Context(), c, presentation.KeyRequest{Channel: channel, From: from, To: to}, wrappingKey)
}

func fetchFrom(t *testing.T, h http.Handler) (*presentation.KeySet, error) {
	server := httptest.NewServer(h)
	defer server.Close()
	return fetch(t, clusterWith(t, config.KeyServer{SPEKE: server.URL + "/?token=secret", Systems: systems}), 100)
}

func encode(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestEachClassGetsTheServersKeyAndSignalling(t *testing.T) {
	var mock spekemock.Server
	set, err := fetchFrom(t, &mock)
	if err != nil {
		t.Fatal(err)
	}
	record, err := presentation.Decode(set.Encode())
	if err != nil || len(record.Keys.Keys) != 4 || record.Key(&channel.Tracks[4]) != nil {
		t.Fatalf("the record is %+v, %v", record, err)
	}
	t.Log("a set takes", len(set.Encode()), "bytes")
	for i, class := range []presentation.Class{presentation.UHD, presentation.HD, presentation.SD, presentation.Audio} {
		k := record.Key(&channel.Tracks[i])
		want, _ := mock.Key(k.ID)
		got, err := wrappingKey.Unwrap(k)
		if err != nil || got != want || k.Class != class || strings.Contains(string(set.Encode()), string(want[:])) {
			t.Errorf("track %d has a wrong or unwrapped key of class %s: %v", i, k.Class, err)
		}
		if len(k.Systems) != 3 || !strings.Contains(k.Systems[2].MasterTags, uuid.UUID(k.ID).String()) {
			t.Errorf("track %d has the signalling %+v", i, k.Systems)
		}
	}
}

func TestAServerMayReplaceIDsAndIVs(t *testing.T) {
	renamed := func(id string) string { return "ABCDEF00" + id[8:] }
	set, err := fetchFrom(t, &spekemock.Server{Edit: func(d *cpix.Document) {
		for i := range d.Keys {
			d.Keys[i].ID, d.Keys[i].IV, d.Rules[i].KeyID = renamed(d.Keys[i].ID), encode("12345678"), renamed(d.Rules[i].KeyID)
		}
		for i := range d.Systems {
			d.Systems[i].KeyID = renamed(d.Systems[i].KeyID)
		}
	}})
	if err != nil || set.Keys[1].ID[0] != 0xab || string(set.Keys[1].IV[:9]) != "12345678\x00" {
		t.Errorf("got %+v, %v", set, err)
	}
}

func TestAWrongAnswerIsRefusedWithItsCause(t *testing.T) {
	tags := func(text string) func(*cpix.Document) {
		return func(d *cpix.Document) { d.Systems[0].HLS[0].Value = encode(text) }
	}
	inner := func(text string) func(*cpix.Document) {
		return func(d *cpix.Document) { d.Systems[0].ContentProtection = []string{encode(text)} }
	}
	const tag = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="secret",KEYFORMAT="x"`
	for _, c := range []struct {
		cause string
		edit  func(*cpix.Document)
	}{
		{"another contentId", func(d *cpix.Document) { d.ContentID = "secret" }},
		{"another key period", func(d *cpix.Document) { *d.Periods[0].Index++ }},
		{"missing", func(d *cpix.Document) { d.Keys = d.Keys[1:] }},
		{"twice", func(d *cpix.Document) { d.Keys = append(d.Keys, d.Keys[0]) }},
		{"16 bytes", func(d *cpix.Document) { d.Keys[3].Value = "" }},
		{"16 bytes", func(d *cpix.Document) { d.Keys[0].Value = "secret" }},
		{"zeros", func(d *cpix.Document) { d.Keys[0].Value = encode(string(make([]byte, 16))) }},
		{"cbcs", func(d *cpix.Document) { d.Keys[0].Scheme = "cenc" }},
		{"explicitIV", func(d *cpix.Document) { d.Keys[0].IV = "secret" }},
		{"UUID", func(d *cpix.Document) { d.Rules[0].KeyID = "secret" }},
		{"no DRMSystem", func(d *cpix.Document) { d.Systems = d.Systems[1:] }},
		{"whole box", func(d *cpix.Document) { d.Systems[0].PSSH = d.Systems[1].PSSH }},
		{"no HLSSignalingData", func(d *cpix.Document) { d.Systems[2].HLS = nil }},
		{"whole EXT-X-KEY", tags(tag + "\n#EXT-X-ENDLIST")},
		{"whole EXT-X-KEY", tags(tag + "\rsecret.m4s")},
		{"whole EXT-X-KEY", tags(tag + ",METHOD=NONE")},
		{"METHOD", tags(`#EXT-X-KEY:METHOD=NONE,URI="secret"`)},
		{"names no DRM", tags(`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="secret"`)},
		{"over 8 KiB", tags(strings.Repeat(tag+"\n", 200))},
		{"different boxes", inner("<cenc:pssh>AAAA</cenc:pssh>")},
		{"well-formed", inner("</outer><outer>")},
		{"well-formed", inner("<secret>")},
		{"well-formed", inner("<secret:a/>")},
		{"well-formed", inner(`<a b="" b=""/>`)},
		{"well-formed", inner("<!DOCTYPE secret>")},
	} {
		_, err := fetchFrom(t, &spekemock.Server{Edit: c.edit})
		if err == nil || !strings.Contains(err.Error(), c.cause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("expected %q, got %v", c.cause, err)
		}
	}
}

func TestNoErrorQuotesTheServerOrItsURL(t *testing.T) {
	for cause, answer := range map[string]string{
		"500":         "HTTP/1.0 500 secret\r\n\r\nsecret",
		"307":         "HTTP/1.0 307 secret\r\nLocation: /secret\r\n\r\n",
		"not HTTP":    "secret\r\n\r\n",
		"broke off":   "HTTP/1.0 200 OK\r\nContent-Length: 99\r\n\r\nsecret",
		"well-formed": "HTTP/1.0 200 OK\r\n\r\n<CPIX></secret>",
		"not a CPIX":  "HTTP/1.0 200 OK\r\n\r\n<secret/>",
		"limit":       "HTTP/1.0 200 OK\r\n\r\n" + strings.Repeat("secret", maxAnswer/5),
	} {
		_, err := fetchFrom(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			new(spekemock.Server).ServeHTTP(httptest.NewRecorder(), r) // which reads the request
			conn, _, _ := http.NewResponseController(w).Hijack()
			_, _ = conn.Write([]byte(answer))
			_ = conn.Close()
		}))
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("expected %q, got %v", cause, err)
		}
	}
}

func TestAServerIsVerifiedAndGetsTheHostsCredentials(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer right" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		new(spekemock.Server).ServeHTTP(w, r)
	}))
	defer server.Close()
	expect := func(c *config.Cluster, cause string) {
		t.Helper()
		_, err := fetch(t, c, 0)
		if !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("expected %q, got %v", cause, err)
		}
	}
	expect(clusterWith(t, config.KeyServer{SPEKE: server.URL, Systems: systems}), "certificate")
	c := clusterWith(t, config.KeyServer{SPEKE: server.URL, Systems: systems, CAFile: "ca", AuthorizationFile: "token"})
	put(t, c, "ca", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	expect(c, "no such file")
	for text, cause := range map[string]string{"Bearer wrong": "401", "Bearer right\n": "<nil>", strings.Repeat("ab", 32): "with a scheme"} {
		put(t, c, "token", text)
		expect(c, cause)
	}
}

// fileWith has a key for pictures and one for sound in each of two periods. Key n has the id and the value n.
func fileWith(first, second string) string {
	var keys, rules string
	for n := 1; n <= 4; n++ {
		id := uuid.UUID{byte(n)}
		keys += fmt.Sprintf(`<ContentKey kid="%s"><Data><Secret><PlainValue>%s</PlainValue></Secret></Data></ContentKey>`, id, encode(string(id[:])))
		rules += fmt.Sprintf(`<ContentKeyUsageRule kid="%s"><KeyPeriodFilter periodId="p%d"/><%sFilter/></ContentKeyUsageRule>`, id, (n+1)/2, []string{"Video", "Audio"}[n%2])
	}
	return `<CPIX><ContentKeyList>` + keys + `</ContentKeyList><ContentKeyPeriodList><ContentKeyPeriod id="p1" ` + first + `/><ContentKeyPeriod id="p2" ` + second +
		`/></ContentKeyPeriodList><ContentKeyUsageRuleList>` + rules + `</ContentKeyUsageRuleList></CPIX>`
}

func TestAFileGivesEachPeriodItsKeys(t *testing.T) {
	_, second := channel.KeyPeriod(0)
	_, third := channel.KeyPeriod(second)
	between := func(from, to timeline.Slot) string {
		return fmt.Sprintf(`start="%s" end="%s"`, channel.Start(from).Format(time.RFC3339), channel.Start(to).Format(time.RFC3339))
	}
	for _, text := range []string{fileWith(`index="7"`, `index="8"`), fileWith(between(0, second), between(second, third))} {
		c := clusterWith(t, config.KeyServer{CPIX: "keys.xml", Systems: []config.DRM{config.ClearKey}})
		put(t, c, "keys.xml", text)
		for n, sound := range map[timeline.Slot]byte{0: 1, second: 3} {
			set, err := fetch(t, c, n)
			again, _ := fetch(t, c, n)
			if err != nil || set.Of(presentation.Audio).ID[0] != sound || set.Of(presentation.HD).ID[0] != sound+1 || !reflect.DeepEqual(set, again) {
				t.Errorf("slot %d has %+v, %v", n, set, err)
			}
		}
		_, err := fetch(t, c, third)
		if !strings.Contains(fmt.Sprint(err), "no usage rule") {
			t.Errorf("a period beyond the file gives %v", err)
		}
	}
}

// Whatever is accepted must survive a record's coding, and add only key tags to a playlist.
func FuzzDocument(f *testing.F) {
	r := presentation.KeyRequest{Channel: channel}
	proposed := propose(r)
	request, answer := cpix.Request(r, proposed, systems), cpix.Request(r, proposed, systems)
	new(spekemock.Server).Answer(answer)
	f.Add(answer.Marshal())
	f.Add([]byte(fileWith(`index="0"`, `start="1970-01-01T00:00:00Z"`)))
	f.Fuzz(func(t *testing.T, text []byte) {
		d, err := cpix.Parse(text)
		if err != nil {
			return
		}
		answered, _ := d.Answered(request, proposed, systems, wrappingKey)
		listed, _ := d.Listed(r, systems, wrappingKey)
		for _, k := range append(answered, listed...) {
			_, err = presentation.Decode((&presentation.KeySet{Keys: []presentation.Key{k}}).Encode())
			for _, s := range k.Systems {
				if err != nil || strings.Count(s.MediaTags, "\n") != strings.Count(s.MediaTags, "\n#EXT-X-KEY:") || strings.Contains(s.MediaTags, "\r") {
					t.Errorf("%q: %v", s.MediaTags, err)
				}
			}
		}
	})
}
