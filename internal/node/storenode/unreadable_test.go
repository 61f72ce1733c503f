package storenode

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/store/policy"
	"lockstep/test/sample"
)

// aloneOnDisk returns a site that has been stopped, and a segment that no other site in reach has.
func aloneOnDisk(t *testing.T) (*site, sample.Segment) {
	c := startCluster(t)
	c.sites[2].mediaFault.failing.Store(true) // so that it cannot make a third copy
	s, segment := c.sites[0], c.publish(c.sites[:2]...)
	for _, s := range c.sites {
		s.stop()
	}
	c.sites[2].start(Options{})
	return s, segment
}

func TestFailingReadsOfMediaFreeNothing(t *testing.T) {
	s, segment := aloneOnDisk(t)
	s.mediaFault.unreadable.Store(true)
	s.start(Options{})
	s.expect(http.StatusNotFound, "cannot be read", s.get(s.copyPath(segment.Slot)))
	s.expect(http.StatusServiceUnavailable, "cannot be read, and are not replaced", s.get("/healthz"))
	time.Sleep(4 * time.Second) // in which a file that is not needed would go
	s.stop()
	s.start(Options{})
	time.Sleep(2 * time.Second)
	s.mediaFault.unreadable.Store(false)
	s.awaitCopy(segment)
	eventually(t, "nothing is suspect", func() bool { return s.status().Disk.Suspects == 0 })
}

func TestAVotesLogThatCannotBeReadForAMomentIsNotForgotten(t *testing.T) {
	s, segment := aloneOnDisk(t)
	s.votesFault.unreadable.Store(true)
	time.AfterFunc(time.Second, func() { s.votesFault.unreadable.Store(false) })
	s.start(Options{})
	s.awaitCopy(segment)
	if status := s.status(); status.LostState || status.Incarnation > 0 {
		t.Fatalf("%+v", status)
	}
}

func TestCopiesAreFoundAgainOnceTheirVotesLogCanBeRead(t *testing.T) {
	s, segment := aloneOnDisk(t)
	s.votesFault.unreadable.Store(true)
	s.start(Options{})
	eventually(t, "it goes on as a store that forgot", func() bool { return s.status().Disk.Damaged })
	time.Sleep(4 * time.Second) // in which files that no record names would go
	s.expect(http.StatusNotFound, "", s.get(s.copyPath(segment.Slot)))
	s.votesFault.unreadable.Store(false)
	s.awaitCopy(segment)

	s.c.sites[2].mediaFault.failing.Store(false)
	s.c.sites[1].start(Options{})
	s.awaitVoting()
	eventually(t, "the damaged files go", func() bool { return len(must(filepath.Glob(stateDir(s.Data)+"/damaged-*"))) == 0 })
	s.awaitCopy(segment)
}

func TestAnotherClustersFolderIsRefused(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	s.stop()
	must(0, os.WriteFile(filepath.Join(s.Data, clusterIDFile), []byte("0123\n"), 0o600))
	if err := (Options{}).Run(t.Context(), c.config, s.Name, slog.Default()); err == nil || !strings.Contains(err.Error(), `is of cluster "0123"`) {
		t.Fatalf("it started, with %v", err)
	}
}

// The store does not stop here, so the copy lies in the media file that is still being written.
func TestCopiesInTheOpenFileAreFoundAgainToo(t *testing.T) {
	c := startCluster(t)
	c.sites[2].mediaFault.failing.Store(true) // so that it cannot make a third copy
	s, segment := c.sites[0], c.publish(c.sites[:2]...)
	c.sites[1].stop()
	s.votesFault.unreadable.Store(true)
	s.votesFault.failing.Store(true)
	eventually(t, "a write of its votes fails", func() bool { return s.status().Disk.VotesFailure != "" })
	s.votesFault.failing.Store(false)
	time.Sleep(policy.RereadFor)
	eventually(t, "it goes on as a store that forgot", func() bool { return s.status().LostState })
	time.Sleep(2 * policy.SalvageEvery) // in which damaged files that it has no use for would go
	s.votesFault.unreadable.Store(false)
	s.awaitCopy(segment)
}
