package archive

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// noticesEvery is how often a region's record is read though it has agreed with the cluster file. A restore may change it.
const noticesEvery = time.Minute

// watchNotices follows the retentions and holds that the other regions have in force, which the cluster file does not tell
// while a notice runs. It reads each region's record after every new file, and again until the two agree.
func (t *session) watchNotices(ctx context.Context) {
	var (
		seen          *config.Cluster
		due           []config.Region
		seenAt, askAt time.Duration
		failures      int
		noted         = map[string]ownership.Account{}
	)
	for again := true; again; again = sleep(ctx, tickEvery) {
		if cluster := t.config.Current(); cluster != seen || timeline.Mono()-seenAt >= noticesEvery {
			seen, seenAt, askAt, failures = cluster, timeline.Mono(), 0, 0
			due = slices.DeleteFunc(slices.Clone(cluster.Regions), func(r config.Region) bool { return r.Name == t.region.Name })
		}
		if len(due) == 0 || timeline.Mono() < askAt {
			continue
		}
		read := t.readAbroad(ctx, due)
		for _, region := range due {
			if account, answered := read[region.Name]; answered {
				t.hearAbroad(seen, region, recordedIn(account.Record))
			} else if t.recordedAbroad()[region.Name] == nil && deletesAny(seen, region) {
				t.hearAbroad(seen, region, t.lastWordOf(ctx, region.Name))
			}
		}
		t.noteAbroad(ctx, read, noted)
		due = slices.DeleteFunc(due, func(r config.Region) bool {
			account, answered := read[r.Name]
			return answered && recordedIn(account.Record).obeys(seen, r)
		})
		askAt, failures = timeline.Mono()+backoff(failures, maxBackoff), failures+1
	}
}

// deletesAny reports whether a cluster file lets a region delete anything. If not, what that has in force changes no answer.
func deletesAny(cluster *config.Cluster, region config.Region) bool {
	return slices.ContainsFunc(cluster.Channels, func(ch *config.Channel) bool { return ch.RetentionIn(region) != 0 })
}

// readAbroad returns the records of those regions that answer.
func (t *session) readAbroad(ctx context.Context, regions []config.Region) map[string]ownership.Account {
	asked := t.otherRegions().Only(func(name string) bool {
		return slices.ContainsFunc(regions, func(r config.Region) bool { return r.Name == name })
	})
	read, _ := reader.Each(ctx, asked, func(ctx context.Context, s *reader.Reader) (ownership.Account, error) {
		c, err := ownership.Read(ctx, s)
		if err != nil {
			return ownership.Account{}, err
		}
		record, err := c.Record(ctx, s)
		return ownership.Account{ID: c.ID, Record: record}, err
	})
	return read
}

// noteAbroad keeps in this archive what the other regions have said, unless noted shows that it has that.
func (t *session) noteAbroad(ctx context.Context, read, noted map[string]ownership.Account) {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	for region, account := range read {
		if !reflect.DeepEqual(account, noted[region]) && ownership.NoteAccount(ctx, t.writer.Store, region, account) == nil {
			noted[region] = account // else the next reading tries again
		}
	}
}

// lastWordOf returns what a region that has not answered this packager may have in force, or nil if that may be anything.
// The cluster's first file tells, since no notice runs before a second.
func (t *session) lastWordOf(ctx context.Context, name string) *recorded {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	if account, err := ownership.ReadAccount(ctx, t.writer.Store, name); err == nil {
		return recordedIn(account.Record)
	}
	cluster := t.config.Current() // before its number, which so is no earlier file's
	i := slices.IndexFunc(cluster.Regions, func(r config.Region) bool { return r.Name == name })
	if i < 0 || !t.confirmed() || t.config.Standing().Number > 1 {
		return nil
	}
	return &recorded{ownership.Retention{InForce: cluster.Regions[i].Archive.Retention}, ownership.AllTerms{}.Wanted(cluster, cluster.Regions[i])}
}

// hearAbroad takes a region's word, which stands while that is silent. One that keeps more than the last may reach back
// to rows in memory whose recordings have been deleted. If a cluster file asked for it, that has dropped them already.
func (a *Archive) hearAbroad(cluster *config.Cluster, region config.Region, word *recorded) {
	abroad := map[string]*recorded{}
	maps.Copy(abroad, a.recordedAbroad())
	if was := abroad[region.Name]; was != nil && word.keepsMore(was) && !word.obeys(cluster, region) {
		a.beginEra()
	}
	abroad[region.Name] = word
	a.abroad.Store(&abroad)
}

func (a *Archive) recordedAbroad() map[string]*recorded {
	if abroad := a.abroad.Load(); abroad != nil {
		return *abroad
	}
	return nil
}
