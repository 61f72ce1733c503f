package storenode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// Another channel keeps the store's file open.
func TestATakedownOfAChannelThatHasLeftEndsTheOpenFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := t.TempDir()
		n := &node{config: new(config.Live), media: must(medialog.Open(medialog.Options{Data: data, Folder: medialog.Folder(data), Log: slog.New(slog.DiscardHandler)}))}
		defer n.media.Close()
		n.lineup.Store(new(lineup))
		go n.keepForsaking(t.Context())
		save := func() uint32 {
			time.Sleep(2 * policy.ReleaseEvery)
			c := must(n.media.Begin(medialog.Deciding))
			defer c.Close()
			_ = c.Append([]byte("media")) // Commit reports a failure
			return must(c.Commit()).File
		}
		first := save()
		n.config.TakeDown(config.Takedown{Channel: "archived", From: 1, To: 9})
		if second, third := save(), save(); second == first || third != second {
			t.Fatalf("copies went to files %d, %d and %d", first, second, third)
		}
		n.media.Release(nil)
		time.Sleep(policy.ReleaseEvery)
		if _, err := os.Stat(filepath.Join(data, "media", "0000000001")); !os.IsNotExist(err) {
			t.Errorf("the first file is still there: %v", err)
		}
	})
}
