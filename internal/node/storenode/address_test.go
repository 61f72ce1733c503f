package storenode

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func TestEveryFormOfAddressNamesItsTrack(t *testing.T) {
	ch := &config.Channel{Name: "one", Tracks: []config.Track{{Name: "video"}, {Name: "video-low"}, {Name: "audio"}, {Name: "2"}}}
	l := &lineup{channels: map[string]channel{"one": {Channel: ch}}}
	for rest, want := range map[string]string{
		"video": "video", "video/audio-1.m4s": "video", "Streams(audio)": "audio", "Streams(video-low.cmfv)": "video-low",
		"audio-2.m4s": "audio", "init_video.mp4": "video", "video-low-17.cmfv": "video-low", "tracks/audio/5.m4s": "audio", "2-14.m4s": "2",
		"init-stream1.m4s": "video-low", "chunk-stream0-00001.m4s": "video", "chunk-stream9-00001.m4s": "", "videos.m4s": "", "": "",
	} {
		to, err := l.addressOf("/ingest/one/" + rest)
		if _, track := to.names(); track != want || (err == nil) != (want != "") {
			t.Errorf("%s names %q: %v", rest, track, err)
		}
	}
}

func TestATrackIsFedUnderOneNameAtATime(t *testing.T) {
	ch := &config.Channel{Name: "one", Segment: timeline.NewRatio(2, 1), Tracks: []config.Track{{Name: "audio"}}}
	l := &lineup{channels: map[string]channel{"one": {Channel: ch}}}
	for paths, want := range map[[2]string]bool{
		{"audio/1.m4s", "audio-es/1.m4s"}:                           false,
		{"Streams(audio_en.cmfa)", "Streams(audio_es.cmfa)"}:        false,
		{"audio-es/1.m4s", "audio/1.m4s"}:                           true,
		{"live_audio-20270109T101010-7.m4s", "live_audio-init.mp4"}: true,
	} {
		var n naming
		first, _ := l.addressOf("/ingest/one/" + paths[0])
		second, _ := l.addressOf("/ingest/one/" + paths[1])
		must(0, n.begin(first, time.Second))
		n.end(first, true, time.Second)
		if err := n.begin(second, 3*time.Second); (err == nil) != want {
			t.Errorf("%v: %v", paths, err)
		}
		if err := n.begin(second, time.Minute); err != nil {
			t.Errorf("%v, once the first has stopped: %v", paths, err)
		}
	}
}

func TestAStoreThatIsNotYetInForceAsksForUploadsAgainAndStaysHealthy(t *testing.T) {
	_, err := (&lineup{self: config.Store{Name: "new"}}).addressOf("/ingest/one/video/init.mp4")
	if status := causeOf(err).Status; status != http.StatusServiceUnavailable {
		t.Fatalf("the upload gets %d: %v", status, err)
	}
	var n node
	if n.refused("", "", err); len(n.refusals.list()) > 0 {
		t.Errorf("its status has %v", n.refusals.list())
	}
}

func TestAnUnknownAddressIsAskedForAgainOnlyWhileAChangeMayHaveBeenMissed(t *testing.T) {
	one := channel{Channel: &config.Channel{Name: "one", Tracks: []config.Track{{Name: "video"}}}}
	l := &lineup{live: config.Fixed(&config.Cluster{}), channels: map[string]channel{"one": one}, stores: map[string]config.Store{"": {}}}
	for unsure, want := range map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusNotFound} {
		l.live.SetStanding(config.Standing{Confirmed: !unsure}, nil)
		for _, path := range []string{"/ingest/two/video", "/ingest/one/audio"} {
			if _, err := l.addressOf(path); causeOf(err).Status != want || errors.Is(err, errNotInForce) != unsure {
				t.Errorf("%s gets %d, want %d: %v", path, causeOf(err).Status, want, err)
			}
		}
	}
}

func (s *site) sendWith(client *http.Client, header, value, path string, body []byte) answer {
	request := must(http.NewRequestWithContext(s.c.t.Context(), http.MethodPut, "https://"+s.Address+path, bytes.NewReader(body)))
	request.Header.Set(header, value)
	response, err := client.Do(request)
	if err != nil {
		return answer{0, err.Error()}
	}
	defer response.Body.Close()
	return answer{response.StatusCode, string(must(io.ReadAll(response.Body)))}
}

func TestAProbeAndACompressedBodyAreTaken(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	for _, point := range []string{"/ingest/ch001", "/ingest/ch001/", "/ingest/ch001//"} {
		s.expect(http.StatusOK, "", s.send(s.encoder, http.MethodPost, point, nil))
		s.expect(http.StatusNotFound, "expected one of", s.send(s.encoder, http.MethodPost, point, strings.NewReader("media")))
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	must(packer.Write(segment.Bytes()))
	must(0, packer.Close())
	s.expect(http.StatusBadRequest, "gzip", s.sendWith(s.encoder, "Content-Encoding", "gzip", s.ingestPath(), segment.Bytes()))
	s.expect(http.StatusUnsupportedMediaType, "expected gzip", s.sendWith(s.encoder, "Content-Encoding", "br", s.ingestPath(), packed.Bytes()))
	s.expect(http.StatusOK, "", s.sendWith(s.encoder, "Content-Encoding", "gzip", s.ingestPath(), packed.Bytes()))
	s.awaitCopy(segment)
}

func TestASitesSecretOpensOnlyItsOwnIngest(t *testing.T) {
	c := startCluster(t)
	s, cfg, segment := c.sites[0], c.config.Current(), c.segment()
	transport := s.operator.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig.GetClientCertificate = nil
	defer transport.CloseIdleConnections()
	anonymous, file := &http.Client{Transport: transport}, pki.SecretFile(cfg.Credentials, cfg.Sites[0].Name)
	show := func(secret []byte, path string, body []byte) answer {
		return s.sendWith(anonymous, "Authorization", "Bearer "+strings.TrimSpace(string(secret)), path, body)
	}
	own, other := must(os.ReadFile(file)), must(os.ReadFile(pki.SecretFile(cfg.Credentials, cfg.Sites[1].Name)))
	s.expect(http.StatusOK, "", show(own, s.ingestPath(), segment.Bytes()))
	s.awaitCopy(segment)
	s.expect(http.StatusUnauthorized, "secret", show(other, s.ingestPath(), nil))
	s.expect(http.StatusUnauthorized, "secret", show(nil, s.ingestPath(), nil))
	for _, path := range []string{"/status", "/recover", "/link", "/healthz"} {
		s.expect(0, "", show(own, path, nil))
	}
	s.expect(http.StatusNotFound, "no channel", show(own, "/ingest/../status", nil))

	must(0, os.WriteFile(file, nil, 0o600))
	eventually(t, "the secret is withdrawn", func() bool { return show(own, s.ingestPath(), nil).status == http.StatusUnauthorized })
}

func TestEveryRefusalReachesTheStatusAndAMetric(t *testing.T) {
	c := startCluster(t)
	s, far := c.sites[0], c.segment()
	far.Slot += 1000
	s.put(far.Bytes())
	s.put([]byte("not a segment at all"))
	s.send(s.encoder, http.MethodPut, "/ingest/nope/a", nil)
	distrustful := &http.Client{Transport: &http.Transport{}} // it does not know the cluster's authority
	s.send(distrustful, http.MethodPut, s.ingestPath(), nil)

	track := c.track().Name
	for _, want := range []Refusal{
		{Channel: "ch001", Track: track, Cause: "time", Message: "too far"}, {Channel: "ch001", Track: track, Cause: "broken", Message: "expected CMAF"},
		{Cause: "address", Message: `"nope"`}, {Cause: "credential", Message: "handshake"},
	} {
		eventually(t, "the status has "+want.Cause, func() bool {
			return slices.ContainsFunc(s.status().Refusals, func(r Refusal) bool {
				return r.Channel == want.Channel && r.Track == want.Track && r.Cause == want.Cause && strings.Contains(r.Message, want.Message)
			})
		})
		s.expect(http.StatusOK, `lockstep_store_refusals_total{cause="`+want.Cause+`"} 1`, s.get("/metrics"))
	}
}
