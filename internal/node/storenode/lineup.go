package storenode

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/trunk"
)

// lineup is one version of the cluster file, indexed for requests. It is never changed.
type lineup struct {
	live       *config.Live
	cluster    *config.Cluster
	self       config.Store
	neighbours []config.Store // on its host
	stores     map[string]config.Store
	channels   map[string]channel
	byID       map[uint64]channel
	peers      map[string]trunk.Peer // every store, this one included
	inBurst    *config.Channel       // see config.InBurst
}

type channel struct {
	*config.Channel
	fingerprint uint64
	// These are shared with earlier lineups.
	intakes        []*intake // by track
	progressSource *ingest.ProgressSource
	events         *eventIntake
}

// intake is what the uploads to one track share.
type intake struct {
	uploads   atomic.Int32
	handovers atomic.Int32 // on their way to another store
	shared    sharedRuns
	track     ingest.Track
	drafts    drafts
	naming    naming
}

// newLineup keeps the previous self if the store has left the cluster file.
func newLineup(cluster *config.Cluster, name string, previous *lineup) *lineup {
	l := &lineup{live: previous.live, cluster: cluster, self: previous.self, stores: map[string]config.Store{}, channels: map[string]channel{}, byID: map[uint64]channel{}}
	share := cluster.ShareOf(name)
	for _, s := range share.Stores {
		if l.stores[s.Name] = s; s.Name == name {
			l.self = s
		}
	}
	for _, ch := range share.Channels {
		old := previous.channels[ch.Name]
		if old.Channel == ch {
			l.channels[ch.Name], l.byID[ch.ID()] = old, old
			continue
		}
		intakes := make([]*intake, len(ch.Tracks))
		for i := range intakes {
			intakes[i] = new(intake)
			if was := config.SameTrack(ch, i, old.Channel); was >= 0 {
				intakes[i] = old.intakes[was]
			}
		}
		if old.Channel != nil && (!old.Epoch.Equal(ch.Epoch) || old.Segment != ch.Segment || old.IsCutByCluster() != ch.IsCutByCluster()) {
			old.progressSource = nil // what it knows is of another timeline, or another encoder
		}
		l.channels[ch.Name] = channel{ch, ch.Fingerprint(), intakes, cmp.Or(old.progressSource, new(ingest.ProgressSource)), cmp.Or(old.events, new(eventIntake))}
		l.byID[ch.ID()] = l.channels[ch.Name]
	}
	l.neighbours = cluster.Neighbours(l.self)
	l.inBurst = config.InBurst(share.Channels)
	l.meetPeers(share.Channels)
	return l
}

// meetPeers works out how much each store may have to send this one.
func (l *lineup) meetPeers(channels []*config.Channel) {
	l.peers = map[string]trunk.Peer{}
	for name, s := range l.stores {
		l.peers[name] = trunk.Peer{Name: name, Address: s.Address}
	}
	for _, ch := range channels {
		var voters []string
		for site := range l.cluster.Sites {
			for _, t := range l.cluster.Tenures(outcome.Site(site), ch) {
				voters = append(voters, t.Store)
			}
		}
		if slices.Sort(voters); !slices.Contains(voters, l.self.Name) {
			continue
		}
		for _, name := range slices.Compact(voters) {
			peer, known := l.peers[name]
			if !known {
				continue
			}
			var slotSize int64
			for track := range ch.Tracks {
				peer.Rate, slotSize = peer.Rate+ch.Tracks[track].Bitrate/8, slotSize+segmentSize(ch, track)
			}
			peer.SlotSize = max(peer.SlotSize, slotSize)
			l.peers[name] = peer
		}
	}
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
func (l *lineup) rate() int64 { return l.peers[l.self.Name].Rate }

// channelOf returns the channel that a request's path names.
func (l *lineup) channelOf(r *http.Request) (channel, error) {
	ch, ok := l.channels[r.PathValue("channel")]
	if other := l.cluster.Channel(r.PathValue("channel")); !ok && other != nil {
		return ch, refuse(l.unknownName(), "channel %s is in group %s; `lockstep where` names its stores", other.Name, config.GroupLabel(other.LastGroup()))
	}
	if !ok {
		return ch, refuse(l.unknownName(), "the plan has no channel %.80q", r.PathValue("channel"))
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
	return ch, 0, refuse(l.unknownName(), "channel %s has no track %.80q; expected one of %v", ch.Name, r.PathValue("track"), names)
}

// slotOf returns the track's slot that a request's path names.
func (l *lineup) slotOf(r *http.Request) (store.Ref, *intake, error) {
	ch, track, err := l.trackOf(r)
	if err != nil {
		return store.Ref{}, nil, err
	}
	slot, named := slotNamed(&ch.Tracks[track], r.PathValue("name"))
	if !named {
		return store.Ref{}, nil, refuse(http.StatusNotFound, "no segment is named %.80q; expected {tfdt}.m4s, with the tfdt of a slot's first frame", r.PathValue("name"))
	}
	return store.Ref{Channel: ch.Channel, Track: track, Slot: slot}, ch.intakes[track], nil
}

// slotNamed reads a segment's file name.
func slotNamed(t *config.Track, file string) (slot timeline.Slot, ok bool) {
	name, isSegment := strings.CutSuffix(file, ".m4s")
	tfdt, err := strconv.ParseUint(name, 10, 53)
	slot, named := t.Grid.SlotNamed(int64(tfdt))
	return slot, isSegment && err == nil && named
}

// intakeOf returns nil if the track has left the cluster file.
func (l *lineup) intakeOf(ref store.Ref) *intake {
	if intakes := l.channels[ref.Channel.Name].intakes; ref.Track < len(intakes) {
		return intakes[ref.Track]
	}
	return nil
}

// latest returns the lineup's own edition of a channel, if it has one. A request may have begun under an earlier lineup.
func (l *lineup) latest(ch *config.Channel) *config.Channel {
	own := l.channels[ch.Name].Channel
	if own == nil || len(own.Tracks) < len(ch.Tracks) {
		return ch
	}
	return own
}

// tenures returns a channel's stores at this site.
func (l *lineup) tenures(ch *config.Channel) config.Tenures {
	return l.cluster.Tenures(l.self.Site, l.latest(ch))
}

// segmentSize returns how many bytes a slot of the track takes at its configured bitrate.
func segmentSize(ch *config.Channel, track int) int64 {
	return ch.Tracks[track].Bitrate / 8 * ch.Duration().Milliseconds() / 1000
}

// unknownName returns the status for a name that the plan lacks. While this store may have missed a change,
// the name may be in that, and the sender should try again.
func (l *lineup) unknownName() int {
	if !l.live.Confirmed() {
		return http.StatusServiceUnavailable
	}
	return http.StatusNotFound
}
