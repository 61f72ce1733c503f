package recovery

import (
	"slices"

	"lockstep/internal/plan/config"
)

// KeptLess names the regions and channels of which a recovered plan keeps less than the operator's file does, by a shorter retention or
// for want of a hold. The file may be the last record of a change that the recovery lost. Only the channels and regions that
// both have are compared, since nothing is deleted of those that the plan lacks.
func KeptLess(plan, file *config.Cluster) (less []string) {
	shared := slices.DeleteFunc(slices.Clone(file.Regions), func(r config.Region) bool {
		return !slices.ContainsFunc(plan.Regions, func(planned config.Region) bool { return planned.Name == r.Name })
	})
	for _, region := range shared {
		if !config.KeepsAll(&config.Cluster{Regions: plan.Regions}, &config.Cluster{Regions: []config.Region{region}}) {
			less = append(less, "region "+region.Name)
		}
	}
	for _, asked := range file.Channels {
		planned := plan.Channel(asked.Name)
		if planned == nil {
			continue
		}
		is := &config.Cluster{Regions: plan.Regions, Channels: []*config.Channel{planned}}
		was := &config.Cluster{Regions: shared, Channels: []*config.Channel{asked}}
		if !config.KeepsAll(is, was) {
			less = append(less, "channel "+asked.Name)
		}
	}
	return less
}
