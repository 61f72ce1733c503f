package transcodernode

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// wantPushes tells the gateways of every channel's keys. They take a push long before its channel starts, so that a venue can test it.
func (f *Feeds) wantPushes(now time.Time) {
	var wants []gateway.Want
	for _, running := range f.running {
		for address, r := range running.receivers {
			want := gateway.Want{Key: running.keyOf(address), Channel: running.cfg.Name, Ended: r.isOver(now), Site: f.Site, Alone: running.IsAlone()}
			if want.Rate = running.steadyRate(); want.Key != "" {
				wants = append(wants, want)
			}
		}
	}
	slices.SortFunc(wants, func(a, b gateway.Want) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Channel, b.Channel))
	})
	f.Pushes.Want(f.ctx, f.plan.Gateways(), wants)
}

// keyOf returns "" unless the address is a push, and the plan gives its key.
func (f *feed) keyOf(address config.FeedAddress) gateway.Digest {
	if key := f.cfg.Feed.KeyOf(address); address.Mode == config.Pushed && key != "" {
		return gateway.DigestOf(key)
	}
	return ""
}

// steadyRate returns that on whose grid the gateway is to put the channel's pictures, or zero to leave them as they are.
func (f *feed) steadyRate() timeline.Ratio {
	if !f.cfg.Feed.Conceal {
		return timeline.Ratio{}
	}
	return f.cfg.FinestGrid().Rate
}

// fetchPush does for a push what subscribe does for an address.
func (f *Feeds) fetchPush(to *feed, r *receiver) {
	key := to.keyOf(r.address)
	if key == r.key {
		return
	}
	r.release()
	ctx, stop := context.WithCancel(f.ctx)
	r.key, r.stopFetching = key, stop
	locked := func(do func(timeline.Instant)) {
		f.Lock.Lock()
		defer f.Lock.Unlock()
		if ctx.Err() == nil {
			do(timeline.Now())
		}
	}
	go f.Pushes.Fetch(ctx, key, to.steadyRate(),
		func(p []byte) { locked(func(now timeline.Instant) { to.Receive(r.address, p, now) }) },
		func() { locked(func(now timeline.Instant) { to.End(r.address, now) }) })
}

// onlyThrough returns the site whose gateways take all of a channel's inputs that arrive, or "".
func (f *Feeds) onlyThrough(of *feed) string {
	if !of.cfg.Feed.IsPushed() {
		return ""
	}
	var sites []string
	for i, source := range of.cfg.Feed.Sources(f.Site) {
		if of.Status(anchor.Input(i)).Condition != transcoder.NoPackets {
			sender, _ := f.Pushes.Sender(of.keyOf(source.Address))
			sites = append(sites, f.plan.NodeNamed(sender.Gateway).Place)
		}
	}
	if sites = slices.Compact(sites); len(sites) != 1 {
		return ""
	}
	return sites[0]
}

func isSound(t config.Track) bool { return t.Kind == config.Audio }

// pushStatus adds to the transcoder's Status what the gateways know. Before the channel reads the push, that is all there is.
func (f *feed) pushStatus(r *receiver, status transcoder.Status) transcoder.Status {
	sender, known := f.pushes.Sender(f.keyOf(r.address))
	switch reads := r.holds && !r.isStarting; {
	case !reads && known:
		return transcoder.Status{Detail: sender.String()}
	case !reads:
		return transcoder.Status{}
	case sender.Ended != "":
		status.Condition, status.Detail = transcoder.NoPackets, sender.String()
	case status.Condition != transcoder.Working && status.Condition != transcoder.NoPackets:
	case sender.Unused != "" && status.Condition == transcoder.Working && slices.ContainsFunc(f.cfg.Tracks, isSound):
		status.Condition, status.Detail = transcoder.NoStream, sender.Unused
	case known:
		status.Detail = sender.String() + status.Concealed
	default:
		status.Detail = "nobody has pushed with the channel's key"
	}
	if err := f.pushes.Err(); err != nil && status.Condition == transcoder.NoPackets {
		status.Detail += "; " + err.Error()
	}
	return status
}
