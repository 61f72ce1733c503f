package storenode

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/ingest"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/sample"
)

func TestMatchingCopiesAreDecidedAndServed(t *testing.T) {
	c := startCluster(t)
	segment := c.publish(c.sites[:]...)
	for _, s := range c.sites {
		s.awaitCopy(segment)
	}
	s, path := c.sites[0], c.sites[0].copyPath(segment.Slot)
	other := segment
	other.Seed++
	s.expect(http.StatusOK, "", s.put(other.Bytes()))
	s.awaitCopy(segment)

	s.expect(http.StatusOK, string(segment.Bytes()), s.get(path+"?digest="+outcome.Of(segment.Bytes()).Digest.String()))
	s.expect(http.StatusNotFound, "no such copy", s.get(path+"?digest="+outcome.Of(other.Bytes()).Digest.String()))
	s.expect(http.StatusBadRequest, "42 hex digits", s.get(path+"?digest=xyz"))
	s.expect(http.StatusNotFound, "no such copy", s.get(s.copyPath(segment.Slot+50)))
	s.expect(http.StatusNotFound, "expected {tfdt}.m4s", s.get(strings.Replace(path, ".m4s", "1.m4s", 1)))
	s.expect(http.StatusOK, string(sample.Init(c.track())), s.get("/copies/ch001/"+c.track().Name+"/init.mp4"))
	s.expect(http.StatusBadRequest, "at most 1000", s.get("/slots/ch001?from=0&to=1001"))
	s.expect(http.StatusOK, "ok", s.get("/healthz"))
	s.expect(http.StatusOK, "lockstep_store_voting 1", s.get("/metrics"))
}

func TestShortCopiesAreRepairedOrBecomeAGap(t *testing.T) {
	c := startCluster(t)
	segment := c.segment()
	c.sites[0].expect(http.StatusOK, "", c.sites[0].put(segment.Bytes()))
	for _, s := range c.sites[1:] {
		s.expect(http.StatusBadRequest, "no keyframe", s.put(segment.Chunks(2)[1]))
	}
	c.sites[0].awaitState(segment.Slot, "media")
	eventually(t, "a second site holds the copy", func() bool {
		return slices.ContainsFunc(c.sites[1:], func(s *site) bool { return s.get(s.copyPath(segment.Slot)).body == string(segment.Bytes()) })
	})

	segment = c.segment()
	for _, s := range c.sites {
		s.expect(http.StatusBadRequest, "no keyframe", s.put(segment.Chunks(2)[1]))
	}
	c.sites[0].awaitState(segment.Slot, "gap")
	c.sites[0].expect(http.StatusNotFound, "", c.sites[0].get(c.sites[0].copyPath(segment.Slot)))
}

func TestBadUploadsGetTheSpecificationsStatus(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	whole := segment.Bytes()
	far, large := segment, segment
	far.Slot += 1000
	large.Size = ingest.MinCopyLimit + 1<<20
	wide, otherRate := *c.track(), *c.track()
	wide.Width *= 2
	otherRate.Grid.FrameTicks /= 2

	for _, bad := range []struct {
		body   []byte
		status int
		says   string
	}{
		{[]byte("not a segment at all"), http.StatusBadRequest, "expected CMAF"},
		{whole[:len(whole)-10], http.StatusBadRequest, "10 bytes before the end"},
		{far.Bytes(), http.StatusBadRequest, "too far"},
		{large.Bytes(), http.StatusBadRequest, "expected about"},
		{sample.Segment{Track: &otherRate, Slot: segment.Slot}.Bytes(), http.StatusBadRequest, "expected"},
		{sample.Init(&wide), http.StatusPreconditionFailed, "expected"},
		{bytes.Replace(sample.Init(c.track()), []byte("vide"), []byte("subt"), 1), http.StatusUnsupportedMediaType, cmaf.ErrUnsupported.Error()},
	} {
		s.expect(bad.status, bad.says, s.put(bad.body))
	}
	post := func(client *http.Client, path string) answer {
		return s.send(client, http.MethodPost, path, bytes.NewReader(whole))
	}
	s.expect(http.StatusNotFound, `no channel "nope"`, post(s.encoder, "/ingest/nope/a/b"))
	s.expect(http.StatusNotFound, "expected one of ["+c.track().Name, post(s.encoder, "/ingest/ch001/nope/b"))
	s.expect(http.StatusOK, "ignored", post(s.encoder, "/ingest/ch001/live.mpd"))
	s.expect(http.StatusOK, "ignored", s.send(s.encoder, http.MethodDelete, s.ingestPath(), nil))
	s.expect(http.StatusOK, "", s.put(nil))
	s.expect(http.StatusMethodNotAllowed, "PUT or POST", s.get(s.ingestPath()))
	s.expect(http.StatusNotFound, "", s.get(s.copyPath(segment.Slot)))

	s.expect(http.StatusOK, "", s.put(sample.Init(c.track())))
	c.publish(c.sites[:]...)
}

func TestCertificatesLimitWhatMayBeDone(t *testing.T) {
	c := startCluster(t)
	s, cfg := c.sites[0], c.config.Current()
	elsewhere, packager := c.client(config.IngestName(cfg.Sites[1].Name), s.Store), c.client(cfg.Packagers()[0].Name, s.Store)
	s.expect(http.StatusForbidden, "only to its own site", s.send(elsewhere, http.MethodPut, s.ingestPath(), bytes.NewReader(c.segment().Bytes())))
	s.expect(http.StatusForbidden, "", s.send(packager, http.MethodPut, s.ingestPath(), nil))
	s.expect(http.StatusForbidden, "", s.send(packager, http.MethodPost, "/recover", nil))
	s.expect(http.StatusForbidden, "", s.send(packager, http.MethodPost, recordsPath, nil))
	for _, path := range []string{s.copyPath(c.ch.First), "/status", "/metrics", "/slots/ch001", "/link"} {
		s.expect(http.StatusForbidden, "", s.send(s.encoder, http.MethodGet, path, nil))
	}
	anonymous := s.operator.Transport.(*http.Transport).Clone()
	anonymous.TLSClientConfig.GetClientCertificate = nil
	s.expect(0, "", s.send(&http.Client{Transport: anonymous}, http.MethodGet, "/healthz", nil))
}

func TestUploadsToATrackAreLimited(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	var breakOff []func(error) error
	for range maxUploadsPerTrack {
		w, _ := s.stream()
		must(w.Write(cmaf.AppendSegmentType(nil)))
		breakOff = append(breakOff, w.CloseWithError)
	}
	w, _ := s.stream() // in case a probe below displaced one
	must(w.Write(cmaf.AppendSegmentType(nil)))
	eventually(t, "the limit is reached", func() bool { return strings.Contains(s.put(nil).body, "which is the limit") })
	for _, end := range append(breakOff, w.CloseWithError) {
		_ = end(errors.New("the encoder died"))
	}
	eventually(t, "uploads are taken again", func() bool { return s.put(nil).status == http.StatusOK })
}

func TestStreamOutlivesAFailingDisk(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	w, answered := s.stream()
	must(w.Write(sample.Init(c.track())))
	first := c.segment()
	must(w.Write(first.Bytes()))
	s.awaitCopy(first)

	s.mediaFault.failing.Store(true)
	must(w.Write(c.segment().Bytes()))
	eventually(t, "the disk fails", func() bool { return s.status().Disk.Refusal != "" })
	s.mediaFault.failing.Store(false)
	eventually(t, "the disk is tried again", func() bool { return s.status().Disk.Refusal == "" })

	last := c.segment()
	must(w.Write(last.Bytes()))
	s.awaitCopy(last)
	must(0, w.Close())
	s.expect(http.StatusServiceUnavailable, "input/output error", <-answered) // for the slot that was not kept
}

func TestChannelIsAddedWithoutARestart(t *testing.T) {
	c := startCluster(t)
	cfg, added := *c.config.Current(), *c.ch
	added.Name, added.First = "added", c.next+30
	cfg.Channels = append(slices.Clone(cfg.Channels), &added)
	early := c.sites[0]
	early.expect(http.StatusNotFound, "no channel", early.send(early.encoder, http.MethodPut, "/ingest/added/"+c.track().Name+"/init.mp4", bytes.NewReader(sample.Init(c.track()))))
	isListed := func() bool {
		return slices.ContainsFunc(early.status().Refusals, func(r Refusal) bool { return r.Cause == "address" })
	}
	if !isListed() {
		t.Error("the status does not have the refusal")
	}
	c.config.Set(&cfg)
	for _, s := range c.sites {
		eventually(t, "the new channel takes an init segment", func() bool {
			return s.send(s.encoder, http.MethodPut, "/ingest/added/"+c.track().Name+"/init.mp4", bytes.NewReader(sample.Init(c.track()))).status == http.StatusOK
		})
	}
	if isListed() {
		t.Error("an encoder that heard of the channel first leaves its store degraded")
	}
	c.publish(c.sites[:]...)
}
