//go:build system

package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	control "lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// A match's encoder sends its first two slots and fails. The rest comes once the match is archived and every store has let it go,
// and to a store that has since lost its disk. That loses it again before any archive is in reach.
func TestMediaThatComesAfterItsMatchIsArchivedReachesEveryRegionsClips(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Channels: 1, BitrateScale: 0.02, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 12*time.Second, 2
		ch := c.Channels[0]
		start := ch.Start(ch.First)
		ch.External, ch.Segment = true, timeline.NewRatio(1, 1)
		ch.First = ch.SlotFrom(start) + 8
		ch.End = ch.First + 8
	}})
	ch, site := c.Config.Channels[0], c.Config.Sites[1]
	client := c.Credentials(site.Encoders[0].Name).Client(site.Stores[0].Name)
	put := func(track int, name string, body []byte) error {
		url := fmt.Sprintf("https://%s/ingest/%s/%s/%s", site.Stores[0].Address, ch.Name, ch.Tracks[track].Name, name)
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(body))
		resp, err := client.Do(req)
		if err != nil {
			return err
		}
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", url, resp.Status)
		}
		return nil
	}
	send := func(from, to timeline.Slot) (err error) {
		for track := range ch.Tracks {
			err = errors.Join(err, put(track, "init.mp4", picture.Init(ch, track)))
			for n := from; n < to; n++ {
				err = errors.Join(err, put(track, fmt.Sprint(n, ".m4s"), picture.Segment(ch, track, n, 1, 0)))
			}
		}
		return err
	}
	rig.Must(t, c.Processes.Start())
	time.Sleep(time.Until(ch.Start(ch.First)))
	rig.Eventually(t, 30*time.Second, func() error { return send(ch.First, ch.First+2) })

	awaitArchived(t, c)
	store := c.Processes.Named(site.Stores[0].Name)
	loseDisk := func() {
		store.Kill()
		rig.Must(t, os.RemoveAll(site.Stores[0].Data))
		rig.Must(t, store.Start())
	}
	loseDisk()
	rig.Eventually(t, 30*time.Second, func() error { return send(ch.First, ch.First+1) })
	c.Processes.Of("packager").Kill()
	rig.Must(t, send(ch.First+1, ch.End))
	rig.Eventually(t, 20*time.Second, func() error {
		offered := map[wire.LateCopy]bool{}
		for _, other := range [...]int{0, 2} {
			second := c.Config.Sites[other].Stores[0]
			offers := lateOffers(t, c, second, ch)
			if late, err := lateCounts(t, c, second); err != nil || late["waiting"] > int64(len(offers)) {
				return fmt.Errorf("%s has %v, and has a verdict on %d: %w", second.Name, late, len(offers), err)
			}
			for _, offer := range offers {
				offered[offer] = offer.Slot >= ch.First+2
			}
		}
		maps.DeleteFunc(offered, func(_ wire.LateCopy, isOfGap bool) bool { return !isOfGap })
		if len(offered) < 6*len(ch.Tracks) {
			return fmt.Errorf("the other sites have %d of the gaps' copies for the archives", len(offered))
		}
		return nil
	})
	loseDisk()
	rig.Must(t, c.Processes.Of("packager").Start())

	expectWholeClip(t, c, ch, ch.Start(ch.First), ch.Start(ch.End), 4*time.Second)
	for _, region := range c.Config.Regions {
		rig.Eventually(t, 20*time.Second, func() error {
			last, _ := filepath.Glob(filepath.Join(region.Archive.Dir, object.LateCopies.From(ch, ch.End-1)+"_*"))
			if len(last) != len(ch.Tracks) {
				return fmt.Errorf("%s has %v", region.Name, last)
			}
			return nil
		})
	}
	rig.Eventually(t, 20*time.Second, func() error { return storesHoldNoLateCopy(t, c) })
}

// Every store dies in mid-match, and then every encoder, with its backlog in its spool. The stores come back and make gaps of the rest.
func TestAnEncoderThatIsAwayUntilItsMatchIsArchivedStillFillsItsClips(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 1, BitrateScale: 0.02, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan, c.WaitForSite = 6, 12*time.Second, 2, 10*time.Second
		ch := c.Channels[0]
		start := ch.Start(ch.First)
		ch.Segment = timeline.NewRatio(1, 1)
		ch.First = ch.SlotFrom(start)
		ch.End = ch.First + 30
	}})
	ch := c.Config.Channels[0]
	from := awaitMedia(t, c, ch)
	c.Processes.Of("store").Kill()
	time.Sleep(time.Until(ch.Start(from + 10)))
	c.Processes.Of("encoder").Stop()
	rig.Must(t, c.Processes.Of("store").Start())
	awaitArchived(t, c)
	rig.Must(t, c.Processes.Of("encoder").Start())
	expectWholeClip(t, c, ch, ch.Start(from), ch.Start(from+8), 4*time.Second)
}

// lateOffers returns the first late copies that a store would give an archive which has none.
func lateOffers(t *testing.T, c *rig.Cluster, store config.Store, ch *config.Channel) (offers []wire.LateCopy) {
	client, url := c.Credentials(c.Config.Packagers()[0].Name).Client(store.Name), "https://"+store.Address+wire.LatePath+"/"+ch.Name
	report, err := json.Marshal(wire.LateReport{Archive: 1, Fingerprint: ch.Fingerprint()})
	rig.Must(t, err)
	rig.Must(t, mtls.Call(t.Context(), client, http.MethodPost, url, report, &offers))
	return offers
}

func awaitArchived(t *testing.T, c *rig.Cluster) {
	members := control.Of(c.Config, c.Credentials(pki.OperatorName))
	rig.Eventually(t, 2*time.Minute, func() error {
		archived, err := members.Channels(t.Context(), string(state.Archived), "")
		if len(archived) == 0 {
			return errors.Join(errors.New("it is not archived"), err)
		}
		return nil
	})
}
