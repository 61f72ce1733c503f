package storenode

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/space"
)

func TestScrubHealsACopyThatNobodyReads(t *testing.T) {
	c := startCluster(t)
	s, segment := c.sites[0], c.publish(c.sites[:2]...)
	s.stop() // or a pass could read the copy while it is still good, and the next is a long way off
	file := must(os.OpenFile(filepath.Join(s.Data, "media", "0000000001"), os.O_RDWR, 0))
	defer file.Close()
	// A stream may have brought the same bytes a second time.
	content, start := must(os.ReadFile(file.Name())), segment.Bytes()[:1000]
	for at := bytes.Index(content, start); at >= 0; at = bytes.Index(content, start) {
		clear(content[at : at+512])
		must(file.WriteAt(content[at:at+512], int64(at)))
	}
	s.start(Options{})
	eventually(t, "the copy is found bad and fetched again", func() bool {
		status := s.status()
		return status.Counters.Corrupt == 1 && status.Counters.FetchedBytes > 0 && status.Disk.Suspects == 0
	})
	c.sites[1].stop()
	s.stop() // and with it the copy in memory
	s.start(Options{})
	s.awaitCopy(segment)
}

func TestAFailedWriteIsNoLackOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := t.TempDir()
		folder := disktest.Faulty{Folder: medialog.Folder(data), BeforeSync: func() error { return syscall.EIO }}
		media := must(medialog.Open(medialog.Options{Data: data, Folder: folder, Log: slog.New(slog.DiscardHandler)}))
		defer media.Close()
		before, c := space.RoomOf(media.Space()).Fullness, must(media.Begin(medialog.Deciding))
		defer c.Close()
		_ = c.Append([]byte("media"))
		if _, err := c.Commit(); err == nil || media.Refusal(medialog.Deciding) == nil {
			t.Fatal("the write did not fail")
		}
		if got := space.RoomOf(media.Space()).Fullness; got != before || got == wire.Shut {
			t.Errorf("the disk's fullness went from %d to %d", before, got)
		}
	})
}
