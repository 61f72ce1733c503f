package storenode

import (
	"context"
	"sync"

	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protect/keysource"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

// keepFetchingKeys carries out the core's requests for key sets. No slot waits for one, but for a channel's first.
func (n *node) keepFetchingKeys(ctx context.Context) {
	var sources keysource.Sources
	var fetches sync.WaitGroup
	defer fetches.Wait()
	file := wrapping.In(n.config.Current().Credentials)
	timeline.Every(ctx, policy.Chores, func() {
		var id uint64
		key, trouble := file.Key()
		if trouble == nil {
			id = key.ID()
		}
		var requests []presentation.KeyRequest
		l := n.voter.current()
		l.read(func(core *store.Store, _ timeline.Instant) { requests = core.KeyRequests(id, message(trouble)) })
		fetch := func(r presentation.KeyRequest) (*presentation.KeySet, error) {
			if trouble != nil {
				return nil, trouble
			}
			return sources.Fetch(ctx, n.config.Current(), r, key)
		}
		for _, r := range requests {
			fetches.Go(func() {
				set, err := fetch(r)
				if err != nil && ctx.Err() == nil {
					n.complaints.Add("keys could not be fetched", "channel", r.Channel.Name, "error", err)
				}
				l.tell(func(core *store.Store, now timeline.Instant) { core.PutKeys(r, set, err, now) })
			})
		}
	})
}

func sampleKeys(m monitor.Samples, channels []store.ChannelStatus, troubles monitor.Troubles) {
	for _, ch := range channels {
		troubles.Note("without_key", ch.Name, ch.Keys.Waiting || ch.Keys.Withheld)
		troubles.Note("key_extended", ch.Name, ch.Keys.Extended)
		troubles.Note("key_server_failing", ch.Name, ch.Keys.Failure != "")
		troubles.Note("wrapping_key", ch.Name, ch.Keys.Wrapping != "")
	}
	m.Gauge("channels_without_key", "Protected channels that have started, and withhold some tracks or all for want of a key.", troubles.Count("without_key"))
	m.Gauge("channels_key_extended", "Protected channels that go on with an earlier period's keys.", troubles.Count("key_extended"))
	m.Gauge("channels_key_server_failing", "Protected channels whose last request for keys failed.", troubles.Count("key_server_failing"))
	m.Gauge("channels_wrapping_key_wrong", "Protected channels for which this host's wrapping key is missing or wrong.", troubles.Count("wrapping_key"))
}
