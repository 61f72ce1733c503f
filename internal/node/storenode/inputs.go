package storenode

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// inputsLast is how long an encoder's last post is shown. It posts five times a second.
const inputsLast = 5 * time.Second

// EncoderStatus is what one of the site's encoders last said of itself.
type EncoderStatus struct {
	Name    string         `json:"name"`
	Version string         `json:"version,omitempty"`
	Inputs  []InputStatus  `json:"inputs,omitempty"`
	Kept    wire.KeptInput `json:"kept_input,omitzero"`

	heard       time.Time
	run         string
	hasChannels bool // so that its end interrupts one
}

// InputStatus is what an encoder is getting of a channel's feed.
type InputStatus struct {
	Channel   string `json:"channel"`
	Condition string `json:"condition"`          // the name of a transcoder.Condition
	Detail    string `json:"detail"`             // it may quote the feed or ffmpeg
	OnAir     bool   `json:"on_air"`             // by the encoder's time; before that, a silent input is no trouble
	Starting  bool   `json:"starting,omitempty"` // the input is open, and the channel is yet to start
	// OnlyThrough names the site whose gateways take all of the channel's inputs that arrive, if one does.
	OnlyThrough string `json:"only_through,omitempty"`
}

// Troubled reports whether the encoder should be making something that it is not.
func (s InputStatus) Troubled() bool { return s.OnAir && !s.Works() }

// Unready reports whether the encoder could not make a channel that is about to start.
func (s InputStatus) Unready() bool { return s.Starting && !s.Works() }

// Works reports whether the encoder gets all that it needs of the feed.
func (s InputStatus) Works() bool { return s.Condition == transcoder.Working.String() }

// encoders is bounded by the site's certificates for encoders, and their inputs by the store's channels.
type encoders struct {
	mu      sync.Mutex
	last    map[string]EncoderStatus
	endedAt time.Time // of the last post of a run that has fallen silent, or been replaced
}

func (all *encoders) hear(name string, header http.Header, lineup *lineup, reports []wire.ProgressReport) {
	const maxVersion = 64
	said := EncoderStatus{Name: name, Version: clipped(header.Get(wire.VersionHeader), maxVersion), heard: time.Now()}
	said.Kept = wire.ParseKeptInput(header.Get(wire.KeptInputHeader))
	said.run, said.hasChannels = header.Get(wire.RunHeader), len(reports) > 0
	for _, r := range reports {
		ch, ours := lineup.byID[r.Channel]
		if !ours || r.Input.Detail == "" {
			continue
		}
		slot := ch.Segment.Into(r.Now)
		said.Inputs = append(said.Inputs, InputStatus{
			Channel: ch.Name, Condition: transcoder.Condition(r.Input.Condition).String(),
			Detail: clipped(r.Input.Detail, transcoder.MaxDetail), OnAir: ch.First <= slot && slot < ch.End, Starting: slot < ch.First,
			OnlyThrough: clipped(r.Input.OnlyThrough, transcoder.MaxDetail),
		})
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.last == nil {
		all.last = map[string]EncoderStatus{}
	}
	if before := all.last[name]; before.run != said.run {
		all.noteEnd(before)
	}
	all.last[name] = said
}

func (all *encoders) noteEnd(e EncoderStatus) {
	if e.hasChannels && e.heard.After(all.endedAt) {
		all.endedAt = e.heard
	}
}

// EndSeenWithin is how long after an encoder has stopped a store's status shows that. It is two posts.
const EndSeenWithin = 2 * store.StateEvery

// noteSilent takes the encoders that have been silent for that long to have ended.
func (all *encoders) noteSilent() {
	for _, e := range all.last {
		if time.Since(e.heard) > EndSeenWithin {
			all.noteEnd(e)
		}
	}
}

// sinceEnd returns how long ago an encoder last fell silent or restarted, or 0 if none has.
func (all *encoders) sinceEnd() time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.noteSilent(); all.endedAt.IsZero() {
		return 0
	}
	return time.Since(all.endedAt)
}

func clipped(text string, most int) string {
	return strings.ToValidUTF8(text[:min(len(text), most)], "")
}

func (all *encoders) list() []EncoderStatus {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.noteSilent()
	maps.DeleteFunc(all.last, func(_ string, e EncoderStatus) bool { return time.Since(e.heard) > inputsLast })
	return slices.SortedFunc(maps.Values(all.last), func(a, b EncoderStatus) int { return cmp.Compare(a.Name, b.Name) })
}

// sampleEncoders stands in for the encoders' own metrics, since they have no port to ask.
func sampleEncoders(m monitor.Samples, all []EncoderStatus, troubles monitor.Troubles) {
	feeds := map[string]float64{}
	for _, e := range all {
		m.Gauge("encoder_info", "1 for each of the site's encoders that reports to this store.", 1, "encoder", e.Name, "version", e.Version)
		atRisk := 0.0
		if e.Kept.Alarm != "" {
			atRisk = 1
		}
		m.Gauge("encoder_input_at_risk", "1 if an encoder's disk has little room for input that is not on air, or has lost some.", atRisk, "encoder", e.Name)
		for _, in := range e.Inputs {
			if in.OnAir {
				feeds[in.Condition]++
			}
			troubles.Note("input", in.Channel, in.Troubled() && !slices.Contains(troubles["input"], in.Channel))
			troubles.Note("unready", in.Channel, in.Unready() && !slices.Contains(troubles["unready"], in.Channel))
		}
	}
	m.Gauge("feeds_unready", "Feeds of channels that are about to start, which this site's encoder could not use.", troubles.Count("unready"))
	for condition := range transcoder.Conditions {
		name := condition.String()
		m.Gauge("feeds", "Feeds of channels on air, by what this site's encoder is getting.", feeds[name], "condition", name)
	}
}

// sampleMissingEncoders counts the store's channels with a feed, on air or booked, whose encoder it does not hear.
func sampleMissingEncoders(m monitor.Samples, l *lineup, heard []EncoderStatus, now time.Time, troubles monitor.Troubles) {
	for name, ch := range l.channels {
		slot := ch.Present(now)
		if ch.Feed == nil || slot >= ch.End || l.cluster.Tenures(l.self.Site, ch.Channel).At(slot).Store != l.self.Name {
			continue
		}
		encoder := l.cluster.EncoderOf(l.self.Site, ch.Channel)
		troubles.Note("no_encoder", name, encoder != "" && !slices.ContainsFunc(heard, func(e EncoderStatus) bool { return e.Name == encoder }))
	}
	m.Gauge("channels_without_encoder", "Channels with a feed, on air or booked, whose encoder does not report to this store.", troubles.Count("no_encoder"))
}
