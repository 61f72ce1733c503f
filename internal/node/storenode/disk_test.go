package storenode

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
	"lockstep/test/sample"
)

func TestAcknowledgedCopiesSurviveARestart(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	s.expect(http.StatusOK, "", s.put(segment.Bytes()))
	for _, s := range c.sites {
		s.stop()
	}
	s.start(Options{})
	s.expect(http.StatusOK, string(segment.Bytes()), s.get(s.copyPath(segment.Slot)))
	c.sites[1].start(Options{})
	c.sites[1].awaitCopy(segment)
	c.publish(c.sites[:2]...) // with no new init segment, which some encoders never resend
}

func TestCorruptBlockIsHealedFromAPeer(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.publish(c.sites[:]...)
	s.stop()
	path := filepath.Join(s.Data, "media", "0000000001")
	file := must(os.ReadFile(path))
	at := bytes.Index(file, segment.Bytes()[:1000])
	clear(file[at+4096 : at+8192])
	must(0, os.WriteFile(path, file, 0o600))
	s.start(Options{})

	s.expect(http.StatusNotFound, "damaged", s.get(s.copyPath(segment.Slot)))
	s.awaitCopy(segment)
	if counters := s.status().Counters; counters.Corrupt != 1 {
		t.Fatalf("%+v", counters)
	}
	s.stop()
	s.start(Options{})
	s.awaitCopy(segment)
}

func TestLostDiskIsRefilledFromPeers(t *testing.T) {
	for name, harm := range map[string]func(data string) error{
		"empty":         os.RemoveAll,
		"damaged votes": func(data string) error { return os.Truncate(must(filepath.Glob(stateDir(data) + "/votes-*"))[0], 10) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			s, segment := c.sites[2], c.publish(c.sites[1:]...)
			s.stop()
			must(0, harm(s.Data))
			s.start(Options{})
			s.awaitVoting()
			s.awaitCopy(segment)
			if s.status().Incarnation == c.sites[0].status().Incarnation {
				t.Fatal("it votes as the store that it was")
			}
		})
	}
}

func TestRestoredStoreWaitsForBothPeersOrAnOperator(t *testing.T) {
	c := startCluster(t)
	s := c.sites[1]
	c.sites[2].stop()
	s.stop()
	s.start(Options{Restored: true})
	eventually(t, "it hears a peer", func() bool { return strings.Contains(s.get("/status").body, `"live":true`) })
	if status := s.status(); !status.LostState || status.Voting {
		t.Fatalf("%+v", status)
	}
	s.expect(http.StatusServiceUnavailable, "not voting", s.get("/healthz"))
	records := make([]store.ArchivedRecord, recordsPerCall+1) // so that the last has a call of its own
	last := new(presentation.Record).Encode()
	records[recordsPerCall] = store.ArchivedRecord{Channel: c.ch.Name, Record: last}
	must(0, Client{s.Store, s.operator}.RecallRecords(t.Context(), records))
	s.expect(http.StatusOK, string(last), s.get("/copies/"+c.ch.Name+"/"+c.track().Name+"/"+outcome.InitFile(outcome.DigestOf(last))))
	must(0, Client{s.Store, s.operator}.Recover(t.Context(), nil))
	s.awaitVoting()
}

func TestFailingVotesLogRefusesAndRecovers(t *testing.T) {
	c := startCluster(t)
	s, saved := c.sites[1], c.publish(c.sites[:]...)
	before := s.status().Incarnation
	s.votesFault.failing.Store(true)
	s.expect(http.StatusServiceUnavailable, "cannot write its votes log: input/output error", s.put(c.segment().Bytes()))
	eventually(t, "health fails", func() bool { return strings.Contains(s.get("/healthz").body, "votes log") })
	s.expect(http.StatusOK, string(saved.Bytes()), s.get(s.copyPath(saved.Slot)))
	c.publish(c.sites[0], c.sites[2])

	s.votesFault.failing.Store(false)
	s.awaitVoting()
	c.sites[2].stop()
	c.publish(c.sites[:2]...)
	if s.status().Incarnation != before {
		t.Fatal("a failed write counted as forgetting")
	}
}

func TestFailingMediaLogAcknowledgesNothing(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	s.mediaFault.failing.Store(true)
	s.expect(http.StatusServiceUnavailable, "input/output error", s.put(segment.Bytes()))
	s.expect(http.StatusNotFound, "", s.get(s.copyPath(segment.Slot)))
	s.mediaFault.failing.Store(false)
	eventually(t, "the disk is tried again", func() bool { return s.status().Disk.Refusal == "" })
	c.publish(c.sites[:]...)
}

// The encoder sends the slot once, and the sync of that very copy is the first to fail.
func TestTheOnlyCopyOutlastsItsFailedSync(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.segment()
	s.mediaFault.failing.Store(true)
	s.expect(http.StatusServiceUnavailable, "input/output error", s.put(segment.Bytes()))
	c.sites[1].awaitCopy(segment)
	c.sites[2].awaitCopy(segment)
	s.awaitState(segment.Slot, "media")
}

func TestAStoreThatCannotWriteItsVotesStillLends(t *testing.T) {
	c := startCluster(t)
	s, peer := c.sites[0], c.sites[1]
	s.votesFault.failing.Store(true)
	s.mediaFault.failing.Store(true)
	c.publish(c.sites[1:]...)
	eventually(t, "it stops voting", func() bool { return strings.Contains(s.get("/healthz").body, "votes log") })
	segment := c.segment()
	s.expect(http.StatusServiceUnavailable, "", s.put(segment.Bytes()))
	for range 3 { // which takes the source's time past the slot's last deadline
		c.publish(c.sites[1:]...)
	}
	var report string
	eventually(t, "the slot is decided", func() bool {
		report = peer.get(fmt.Sprintf("/slots/%s?from=%d&to=%d", c.ch.Name, segment.Slot, segment.Slot+1)).body
		return strings.Contains(report, `"state":"gap"`) || strings.Contains(report, `"state":"media"`)
	})
	if strings.Contains(report, `"state":"gap"`) {
		t.Error("the slot is a gap")
	}
}

func TestAStoreThatStartsOnAFullDiskLendsAndLaterVotesAsItself(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	incarnation := s.status().Incarnation
	s.stop()
	s.votesFault.failing.Store(true)
	s.start(Options{})
	eventually(t, "it finds that it cannot write", func() bool { return strings.Contains(s.get("/healthz").body, "votes log") })
	eventually(t, "it hears a peer", func() bool { return s.status().Peers[0].Live })
	s.expect(http.StatusServiceUnavailable, "votes log", s.put(sample.Init(c.track())))
	segment := c.segment()
	s.expect(http.StatusServiceUnavailable, "votes log", s.put(segment.Bytes()))
	c.sites[1].awaitCopy(segment)
	c.sites[2].awaitCopy(segment)

	s.votesFault.failing.Store(false)
	s.awaitVoting()
	if s.status().Incarnation != incarnation {
		t.Error("a peer has heard more than its disk holds")
	}
}

func TestVotesDoNotWaitForMedia(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	release := s.mediaFault.hang(t)
	stuck := c.segment()
	w, answered := s.stream()
	must(w.Write(stuck.Bytes()))
	must(0, w.Close())
	for _, peer := range c.sites[1:] {
		peer.expect(http.StatusOK, "", peer.put(stuck.Bytes()))
	}
	c.sites[1].awaitState(stuck.Slot, "media")
	c.sites[2].stop() // so the gap needs this store's vote
	lost := c.segment()
	for _, s := range c.sites[:2] {
		s.expect(http.StatusBadRequest, "no keyframe", s.put(lost.Chunks(2)[1]))
	}
	c.sites[1].awaitState(lost.Slot, "gap")
	if len(answered) > 0 {
		t.Fatalf("answered before the sync: %v", <-answered)
	}
	release()
	s.expect(http.StatusOK, "", <-answered)
}

func TestHungVotesLogIsReportedAndAcknowledgesNothing(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	release := s.votesFault.hang(t)
	s.expect(http.StatusServiceUnavailable, "a sync has taken more than", s.put(c.segment().Bytes()))
	eventually(t, "health fails", func() bool { return strings.Contains(s.get("/healthz").body, "a sync has taken") })
	release()
	s.awaitVoting()
	c.publish(c.sites[:]...)
}

func TestHealthFailsWhenTheLiveEdgeStops(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	c.sites[1].stop()
	c.sites[2].stop()
	for range outcome.PauseSlots + 2 {
		s.expect(http.StatusOK, "", s.put(sample.Segment{Track: c.track(), Slot: c.segment().Slot}.Bytes()))
	}
	s.expect(http.StatusServiceUnavailable, "the live edge has stopped", s.get("/healthz"))
}

func TestDataFolderHasOneUser(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	if err := (Options{}).Run(t.Context(), c.config, s.Name, slog.Default()); err == nil || !strings.Contains(err.Error(), "another node is using") {
		t.Fatalf("a second store got %v", err)
	}
	s.stop()
	if err := Format(s.Data); !errors.Is(err, ErrUsed) {
		t.Fatalf("formatting a used folder gave %v", err)
	}
}

func TestAnUploadThatSpansTheReopeningOfTheVotesLogIsLent(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	s.votesFault.failing.Store(true)
	c.publish(c.sites[1:]...)
	cannotVote := func() bool { return strings.Contains(s.get("/healthz").body, "votes log") }
	eventually(t, "it stops voting", cannotVote)
	segment := c.segment()
	w, answered := s.stream()
	must(w.Write(segment.Bytes()[:50<<10]))
	s.votesFault.failing.Store(false)
	eventually(t, "it has reopened its log", func() bool { return !cannotVote() })
	must(w.Write(segment.Bytes()[50<<10:]))
	must(0, w.Close())
	<-answered
	byDigest := s.copyPath(segment.Slot) + "?digest=" + outcome.DigestOf(segment.Bytes()).String() // as a late copy, if the machine is slow
	eventually(t, "another site has it", func() bool { return c.sites[1].get(byDigest).status == http.StatusOK })
}
