package cpix

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

var errNoRule = errors.New("no usage rule applies to it in this period")

// TellsTracksApart reports whether a rule may apply to only some tracks of a class.
func (d *Document) TellsTracksApart() bool {
	return slices.ContainsFunc(d.Rules, func(r UsageRule) bool {
		return slices.ContainsFunc(r.Video, func(f VideoFilter) bool { return !slices.Contains(sizes[:], f) }) ||
			slices.ContainsFunc(r.Audio, func(f AudioFilter) bool { return f != AudioFilter{} })
	})
}

// keyOfClass returns the id that the usage rules give every track of a class, from the request's first slot on.
func (d *Document) keyOfClass(r presentation.KeyRequest, class presentation.Class, periods []string) (id string, err error) {
	if len(d.Rules) == 0 && len(d.Keys) == 1 {
		return d.Keys[0].ID, nil
	}
	var earlier string
	for i := range r.Channel.Tracks {
		t := &r.Channel.Tracks[i]
		if _, ends := r.Channel.Span(i); t.Kind == config.Text || presentation.ClassOf(t) != class || ends <= r.From {
			continue
		}
		own, err := d.keyOfTrack(asMade(r.Channel, *t), periods)
		if err != nil {
			return "", fmt.Errorf("track %s: %w", t.Name, err)
		}
		if id != "" && !strings.EqualFold(id, own) {
			return "", fmt.Errorf("the usage rules give tracks %s and %s different keys, and Lockstep has one for a class", earlier, t.Name)
		}
		id, earlier = own, t.Name
	}
	return id, nil
}

// asMade fills in the layout that Lockstep's encoder makes where the ladder declares none.
func asMade(ch *config.Channel, t config.Track) *config.Track {
	if ch.IsCutByCluster() && t.Kind == config.Audio {
		t.Format.Layout = cmp.Or(t.Format.Layout, config.Stereo)
	}
	return &t
}

func (d *Document) keyOfTrack(t *config.Track, periods []string) (id string, err error) {
	for _, rule := range d.Rules {
		if !rule.applies(t, periods) {
			continue
		}
		if id != "" && !strings.EqualFold(id, rule.KeyID) {
			return "", errors.New("the usage rules give it two keys; if they go by its layout or colour, declare that in the ladder")
		}
		id = rule.KeyID
	}
	if id == "" {
		return "", errNoRule
	}
	return id, nil
}

// applies goes by the track type where a rule has filters that mean nothing here. Tracks have no labels, and their bitrates may change.
func (r *UsageRule) applies(t *config.Track, periods []string) bool {
	inPeriod := func(f PeriodFilter) bool { return slices.Contains(periods, f.ID) }
	trackType := strings.ToUpper(r.TrackType)
	named := trackType == presentation.ClassOf(t).String() || trackType == "ALL" || trackType == "VIDEO" && t.Kind == config.Video
	switch {
	case len(r.Periods) > 0 && !slices.ContainsFunc(r.Periods, inPeriod), len(r.Labels)+len(r.Bitrates) > 0 && !named:
		return false
	case len(r.Audio)+len(r.Video) == 0:
		return named || trackType == ""
	case t.Kind == config.Video:
		return slices.ContainsFunc(r.Video, func(f VideoFilter) bool { return f.passes(t) })
	}
	return slices.ContainsFunc(r.Audio, func(f AudioFilter) bool { return f.passes(t) })
}

func within(n, least, most int) bool { return least <= n && (most == 0 || n <= most) }

// passes lets a colour through that the ladder does not declare. Rules that differ only in that then give two keys, and are refused.
func (f VideoFilter) passes(t *config.Track) bool {
	fps, colour := float64(t.Grid.Rate.Num)/float64(t.Grid.Rate.Den), t.Format.Colour
	matches := func(wanted *bool, is bool) bool { return wanted == nil || colour == "" || *wanted == is }
	hdr := colour == config.PQ || colour == config.HLG
	return within(t.Width*t.Height, f.MinPixels, f.MaxPixels) && matches(f.HDR, hdr) && matches(f.WideGamut, hdr || colour == config.BT2020) &&
		(f.MinFPS == 0 || fps > f.MinFPS) && (f.MaxFPS == 0 || fps <= f.MaxFPS)
}

// passes does likewise for a layout.
func (f AudioFilter) passes(t *config.Track) bool {
	return t.Format.Layout == "" || within(t.Format.Layout.Channels(), f.MinChannels, f.MaxChannels)
}
