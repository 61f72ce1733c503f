package controlnode

import (
	"context"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// ChannelsInImage returns the active and archived channels of an archive's copy of the plan, or none if it has no copy.
// It fails if that is damaged, as `recover` would.
func ChannelsInImage(ctx context.Context, cluster string, archive blob.Reader) (channels []*config.Channel, err error) {
	image, err := newestImage(ctx, cluster, archive, nil)
	if image == nil {
		return nil, err
	}
	plan := state.New()
	if _, err = raftlog.Load(image, plan); err != nil || plan.Topology() == nil {
		return nil, err
	}
	nodes, err := plan.Topology().Parsed()
	if err != nil {
		return nil, err
	}
	for record := range plan.View().Channels {
		if !record.Exists() {
			continue
		}
		ch, err := record.Read(nodes)
		if err != nil {
			return nil, err
		}
		channels = append(channels, ch)
	}
	return channels, nil
}
