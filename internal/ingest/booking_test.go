package ingest

import (
	"errors"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"slices"
	"testing"
)

// rebook gives the rig a new edition of its channel.
func (r *rig) rebook(edit func(*config.Channel)) {
	next := *r.ch
	next.Tracks, r.ch = slices.Clone(next.Tracks), &next
	edit(&next)
}

func TestAStreamFollowsItsTrackOrEndsIfThatIsRebooked(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*config.Channel)
		want error
	}{
		"another start":    {func(ch *config.Channel) { ch.First++ }, nil},
		"another position": {func(ch *config.Channel) { slices.Reverse(ch.Tracks) }, nil},
		"another size":     {func(ch *config.Channel) { ch.Tracks[video].Width *= 2 }, ErrInit},
		"another offset":   {func(ch *config.Channel) { ch.Offset = timeline.NewRatio(20, 1) }, ErrInit},
	} {
		r := newRig(t, true)
		u := r.begin(video)
		if err := u.Write(r.own[video]); err != nil {
			t.Fatal(err)
		}
		r.rebook(c.edit)
		if err := u.Write(frames(960, 1019)); !errors.Is(err, c.want) || r.ch.Tracks[u.Index].Kind != config.Video {
			t.Errorf("with %s: %v", name, err)
		}
		u.Abort()
	}
}

func TestAnInitSegmentOutlastsAMovedStart(t *testing.T) {
	r := newRig(t, true)
	r.put(video, r.own[video])
	r.rebook(func(ch *config.Channel) { ch.First++ })
	clear(r.own[:])
	r.put(video, frames(960, 1019))
	r.expect("complete 16")
}
