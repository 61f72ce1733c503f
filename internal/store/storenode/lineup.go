package storenode

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/store"
)

// lineup is one version of the cluster file, indexed for requests. It is never changed.
type lineup struct {
	cluster  *config.Cluster
	self     config.Store
	stores   map[string]config.Store
	channels map[string]channel
	slotSize int64 // of the largest channel, in bytes
}

type channel struct {
	*config.Channel
	intakes []intake // by track; shared with earlier lineups
}

// intake is what the uploads to one track share.
type intake struct {
	uploads atomic.Int32
	init    atomic.Pointer[parsedInit]
	drafts  drafts
	lookout lookout
}

type parsedInit struct {
	segment []byte
	cmaf.Init
}

// newLineup keeps the previous self if the store has left the cluster file.
func newLineup(cluster *config.Cluster, name string, previous *lineup) *lineup {
	l := &lineup{cluster: cluster, self: previous.self, stores: map[string]config.Store{}, channels: map[string]channel{}}
	for _, s := range cluster.Stores() {
		if l.stores[s.Name] = s; s.Name == name {
			l.self = s
		}
	}
	for _, ch := range cluster.Channels {
		intakes := previous.channels[ch.Name].intakes
		if len(intakes) != len(ch.Tracks) {
			intakes = make([]intake, len(ch.Tracks))
		}
		l.channels[ch.Name] = channel{ch, intakes}
		var size int64
		for track := range ch.Tracks {
			size += segmentSize(ch, track)
		}
		l.slotSize = max(l.slotSize, size)
	}
	return l
}

func (l *lineup) site() string { return l.cluster.Sites[l.self.Site].Name }

// dialed returns the addresses of the stores at the sites after this one.
func (l *lineup) dialed() map[string]string {
	peers := map[string]string{}
	for name, s := range l.stores {
		if s.Site > l.self.Site {
			peers[name] = s.Address
		}
	}
	return peers
}

// rate returns the bytes a second of every channel that this store has, had or will have.
func (l *lineup) rate() (bytes int64) {
	mine := func(t config.Tenure) bool { return t.Store == l.self.Name }
	for _, ch := range l.cluster.Channels {
		if slices.ContainsFunc(l.cluster.Tenures(l.self.Site, ch), mine) {
			for _, track := range ch.Tracks {
				bytes += track.Bitrate / 8
			}
		}
	}
	return bytes
}

// channelOf returns the channel that a request's path names.
func (l *lineup) channelOf(r *http.Request) (channel, error) {
	ch, ok := l.channels[r.PathValue("channel")]
	if !ok {
		return ch, refuse(http.StatusNotFound, "the cluster file has no channel %.80q", r.PathValue("channel"))
	}
	return ch, nil
}

// trackOf returns the channel and track that a request's path names.
func (l *lineup) trackOf(r *http.Request) (channel, int, error) {
	ch, err := l.channelOf(r)
	if err != nil {
		return ch, 0, err
	}
	if track := ch.Track(r.PathValue("track")); track >= 0 {
		return ch, track, nil
	}
	var names []string
	for _, t := range ch.Tracks {
		names = append(names, t.Name)
	}
	return ch, 0, refuse(http.StatusNotFound, "channel %s has no track %.80q; expected one of %v", ch.Name, r.PathValue("track"), names)
}

// slotOf returns the track's slot that a request's path names.
func (l *lineup) slotOf(r *http.Request) (store.Ref, *intake, error) {
	ch, track, err := l.trackOf(r)
	if err != nil {
		return store.Ref{}, nil, err
	}
	name, isSegment := strings.CutSuffix(r.PathValue("name"), ".m4s")
	tfdt, err := strconv.ParseUint(name, 10, 53)
	slot, named := ch.Tracks[track].Grid.SlotNamed(int64(tfdt))
	if !isSegment || err != nil || !named {
		return store.Ref{}, nil, refuse(http.StatusNotFound, "no segment is named %.80q; expected {tfdt}.m4s, with the tfdt of a slot's first frame", r.PathValue("name"))
	}
	return store.Ref{Channel: ch.Channel, Track: track, Slot: slot}, &ch.intakes[track], nil
}

// intakeOf returns nil if the track has left the cluster file.
func (l *lineup) intakeOf(ref store.Ref) *intake {
	if intakes := l.channels[ref.Channel.Name].intakes; ref.Track < len(intakes) {
		return &intakes[ref.Track]
	}
	return nil
}

// segmentSize returns how many bytes a slot of the track takes at its configured bitrate.
func segmentSize(ch *config.Channel, track int) int64 {
	return ch.Tracks[track].Bitrate / 8 * ch.Duration().Milliseconds() / 1000
}
