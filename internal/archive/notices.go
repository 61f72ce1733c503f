package archive

import (
	"context"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// watchNotices follows the retentions that the other regions have in force, which the cluster file does not tell while
// a shorter one waits. It reads each region's record after every new file, and again until the two agree.
func (t *stint) watchNotices(ctx context.Context) {
	var (
		seen     *config.Cluster
		due      []config.Region
		askAt    time.Duration
		failures int
	)
	for again := true; again; again = sleep(ctx, tickEvery) {
		if cluster := t.config.Current(); cluster != seen {
			seen, askAt, failures = cluster, 0, 0
			due = slices.DeleteFunc(slices.Clone(cluster.Regions), func(r config.Region) bool { return r.Name == t.region.Name })
		}
		if len(due) == 0 || timeline.Mono() < askAt {
			continue
		}
		read := t.readAbroad(ctx, due)
		due = slices.DeleteFunc(due, func(r config.Region) bool { return read[r.Name].obeys(seen, r) })
		askAt, failures = timeline.Mono()+backoff(failures, maxBackoff), failures+1
	}
}

// readAbroad returns the records of those regions that answer, and notes them. A silent one's last word stands,
// and one that has never answered is noted as nil: there is only the file to go by.
func (t *stint) readAbroad(ctx context.Context, regions []config.Region) map[string]*recorded {
	asked := t.otherRegions().Only(func(name string) bool {
		return slices.ContainsFunc(regions, func(r config.Region) bool { return r.Name == name })
	})
	read, _ := shelf.Each(ctx, asked, func(ctx context.Context, s *shelf.Shelf) (*recorded, error) {
		c, err := claim.Read(ctx, s)
		if err != nil {
			return nil, err
		}
		return readRecorded(ctx, c, s)
	})
	abroad := map[string]*recorded{}
	for _, region := range regions {
		abroad[region.Name] = nil
	}
	maps.Copy(abroad, t.recordedAbroad())
	maps.Copy(abroad, read)
	t.abroad.Store(&abroad)
	return read
}

func (a *Archive) recordedAbroad() map[string]*recorded {
	if abroad := a.abroad.Load(); abroad != nil {
		return *abroad
	}
	return nil
}
