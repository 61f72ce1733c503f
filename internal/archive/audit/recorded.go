package audit

import (
	"context"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Recording is how far the archives hold a channel. Stores that have lost everything must decide
// nothing below that again.
type Recording struct {
	Below timeline.Slot // the furthest that any region has come; the channel's first slot if none has anything
	End   timeline.Slot // where it was decided to end; config.Forever if no archive says so
	// Presentation is the presentation record of the furthest region that can read its last; empty if none can.
	Presentation string
}

// Recorded asks every region's archive, through its packagers. With an error, and the regions
// that did not answer, it still returns what the others said.
func Recorded(ctx context.Context, cluster *config.Cluster, creds reader.Credentials, ch *config.Channel) (all Recording, silent []string, err error) {
	none := Recording{Below: ch.First, End: config.Forever}
	regions, err := reader.Each(ctx, reader.Others(cluster, "", "", creds), func(ctx context.Context, s *reader.Reader) (Recording, error) {
		x, err := s.Newest(ctx, ch)
		if x == nil {
			return none, err
		}
		r := Recording{Below: x.To, End: config.Forever}
		end, err := s.End(ctx, ch)
		if err == nil {
			r.End = end
		} else if reader.NeedsRewrite(err) {
			err = nil
		}
		r.Presentation = lastPresentation(ctx, s, ch, x)
		return r, err
	})
	all = none
	for _, region := range cluster.Regions {
		if r, answered := regions[region.Name]; answered {
			all.Below = max(all.Below, r.Below)
		} else if len(region.Packagers) > 0 {
			silent = append(silent, region.Name)
		}
	}
	presentedBelow := ch.First
	for _, r := range regions {
		if r.Presentation != "" && r.Below > presentedBelow {
			all.Presentation, presentedBelow = r.Presentation, r.Below
		}
	}
	for _, r := range regions { // a note counts only if the furthest index or the plan bears it out
		if r.End == all.Below || r.End == ch.End && r.End > all.Below {
			all.End = min(all.End, r.End)
		}
	}
	return all, silent, err
}

// lastPresentation reads the presentation record that an index's last slot names, and adds the formats of the index's own media.
// A recovery is safe without one, so a record that is missing or damaged is empty, and is left for `archive verify` to report.
func lastPresentation(ctx context.Context, s *reader.Reader, ch *config.Channel, x *object.Index) string {
	lead := ch.Lead()
	if len(x.Rows) == 0 || x.Tracks() <= lead {
		return ""
	}
	digest := x.Rows[len(x.Rows)-1].Tracks[lead].Names.Record()
	if digest.IsZero() {
		return ""
	}
	record, err := s.Init(ctx, ch, lead, digest)
	if err != nil {
		return ""
	}
	for track := range min(x.Tracks(), len(ch.Tracks)) {
		from, digest := lastMedia(x, track)
		if digest.IsZero() {
			continue
		}
		if init, err := s.Init(ctx, ch, track, digest); err == nil {
			record = presentation.WithMedia(record, ch, track, from, init)
		}
	}
	return string(presentation.Confirmed(record))
}

// lastMedia returns the init segment of a track's last media in an index, and the slot since which it has had no other.
func lastMedia(x *object.Index, track int) (from timeline.Slot, init outcome.Digest) {
	for _, row := range x.Rows {
		if v := row.Tracks[track]; !v.IsGap() && v.Init != init {
			from, init = row.From, v.Init
		}
	}
	return from, init
}
