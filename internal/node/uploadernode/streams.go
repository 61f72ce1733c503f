package uploadernode

import (
	"slices"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/plan/config"
)

// One goroutine at each end does a stream's work, and all of a slot's last bytes come at once. So a stream is given
// so many uploads or bytes a second, which keep a core busy for a few hundredths of the time. Fewer streams make larger batches.
const uploadsPerStream, ratePerStream, maxLiveStreams = 600, 32 << 20, 16

// backlogStreams is how many more there are for old segments, behind which live ones must not queue.
const backlogStreams = 2

// streams is a store's upload streams, and which of them carries each channel. It is guarded by the host's lock.
type streams struct {
	accepted bool // the store's last replies said so
	newest   [maxLiveStreams + backlogStreams]*stream
	placeOf  map[string]int          // in newest, by channel
	load     [maxLiveStreams]float64 // 1 is full
}

// place returns which stream an upload goes on. All of a channel's live ones go on the same.
func (s *streams) place(p uploader.Part) int {
	if p.Backlog() {
		return maxLiveStreams + int(p.Channel.ID()%backlogStreams)
	}
	i, known := s.placeOf[p.Channel.Name]
	if known {
		return i
	}
	i = slices.IndexFunc(s.load[:], func(load float64) bool { return load < 1 })
	if i < 0 {
		i = slices.Index(s.load[:], slices.Min(s.load[:]))
	}
	s.placeOf[p.Channel.Name] = i
	s.load[i] += loadOf(p.Channel)
	return i
}

func loadOf(ch *config.Channel) (load float64) {
	for i := range ch.Tracks {
		load += 1/ch.Duration().Seconds()/uploadsPerStream + float64(ch.Tracks[i].Bitrate)/8/ratePerStream
	}
	return load
}

// forgetChannels has each placed afresh, since some may have gone.
func (s *streams) forgetChannels() {
	s.placeOf, s.load = map[string]int{}, [maxLiveStreams]float64{}
}
