package storenode

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/sample"
)

// startSite runs a channel's store, and another that joins the site only after the channel's end.
func startSite(t *testing.T) (c *cluster, own, other *site) {
	c, _ = startMove(t, func(cfg *config.Cluster) {
		ch, first := cfg.Channels[0], &cfg.Sites[0]
		ch.End, first.Ingest = ch.First+1000, "ingest.example:443"
		first.Stores[0].Until, first.Stores[1].From = time.Time{}, ch.Start(ch.End+1)
	})
	time.Sleep(time.Until(c.ch.Start(c.ch.First)))
	return c, c.sites[0], c.sites[1]
}

func TestAnUploadToAnyStoreOfTheSiteIsAnsweredByTheChannelsOwn(t *testing.T) {
	c, own, other := startSite(t)
	other.encoder = &http.Client{Transport: namingRun{other.encoder.Transport, "a run"}}
	segment := sample.Segment{Track: c.track(), Slot: max(c.ch.First, own.now()), Size: 100 << 10}
	own.expect(http.StatusOK, "", own.put(sample.Init(c.track()))) // of no run
	other.expect(http.StatusPreconditionFailed, "init", other.put(segment.Bytes()))
	other.expect(http.StatusOK, "", other.put(sample.Init(c.track())))
	other.deliver(segment)
	own.expect(http.StatusOK, "", own.get(own.copyPath(segment.Slot)))

	stranger := c.client(config.IngestName(c.config.Current().Sites[1].Name), other.Store)
	other.expect(http.StatusForbidden, "its own site", other.send(stranger, http.MethodPut, other.ingestPath(), bytes.NewReader(sample.Init(c.track()))))
	own.stop()
	other.expect(http.StatusServiceUnavailable, "cannot be forwarded", other.put(sample.Init(c.track())))
}

func TestAForwardedStreamHearsOfARefusalBeforeItEnds(t *testing.T) {
	_, _, other := startSite(t)
	body, answered := other.stream()
	defer body.Close()
	must(body.Write(bytes.Repeat([]byte("not CMAF"), 1<<10)))
	other.expect(http.StatusBadRequest, "", <-answered)
}
