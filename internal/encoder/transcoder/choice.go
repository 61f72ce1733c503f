package transcoder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/text/language"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
)

// choice is the stream that a track takes. A track would rather have gaps than carry another.
type choice struct {
	stream    *mpegts.Stream // nil if it is not there
	pid       uint16         // that the track named
	taken     uint16         // of the stream that it last had
	hasPlayed bool           // since this encoder started
	// others were listed beside that stream while it played, so none of them is that stream, though it may be labelled alike.
	others map[*mpegts.Stream]label
	// since says when each stream was first listed beside it. It is zero for those that were listed when it was chosen.
	since map[*mpegts.Stream]time.Duration
}

// moveTakes is the longest that a head end is taken to send a stream on both its old PID and its new one.
const moveTakes = 10 * time.Second

// mayMoveTo reports whether a stream may be the track's own in another codec, or on a new PID.
func (c *choice) mayMoveTo(s *mpegts.Stream, now time.Duration) bool {
	if _, isOther := c.others[s]; isOther || c.stream == nil || s == c.stream {
		return false
	}
	since, isKnown := c.since[s]
	isNew := !isKnown || since != 0 && now-since <= moveTakes
	isRecoded := baseOf(s.Language) != "" && !s.HasCodecOf(c.stream)
	return s.Kind == c.stream.Kind && labelOf(s) == labelOf(c.stream) && (isNew || isRecoded)
}

type label struct {
	language string
	purpose  mpegts.Purpose
}

func labelOf(s *mpegts.Stream) label { return label{s.Language, s.Purpose} }

// candidate is a stream that fits a track. A lower rank fits better.
type candidate struct {
	stream *mpegts.Stream
	rank   int
}

// roles are in the order in which tracks choose, and purposes has the sounds that each takes, best first.
var (
	roles    = []config.Role{config.Main, config.Dub, config.Alternate, config.Commentary, config.AudioDescription}
	purposes = map[config.Role][]mpegts.Purpose{
		config.Main:             {mpegts.MainSound, mpegts.CleanEffects},
		config.Dub:              {mpegts.MainSound, mpegts.CleanEffects},
		config.Alternate:        {mpegts.HardOfHearing, mpegts.CleanEffects, mpegts.MainSound},
		config.Commentary:       {mpegts.Commentary, mpegts.MainSound},
		config.AudioDescription: {mpegts.Description},
	}
)

// choosePictures settles the stream of the video tracks.
func (f *feed) choosePictures() {
	var candidates []candidate
	pid := f.cfg.PicturesPID()
	if f.replacedBy != nil {
		pid = f.pictures.pid // it goes on as it was, until the other takes over
	}
	for _, s := range f.streams {
		if s.Kind == mpegts.Pictures && (pid == 0 || s.PID == pid) {
			candidates = append(candidates, candidate{stream: s})
		}
	}
	firstVideo := slices.IndexFunc(f.cfg.Tracks, func(t config.Track) bool { return t.Kind == config.Video })
	f.settle(&f.pictures, firstVideo, pid, candidates)
	if f.pictures.stream != f.video {
		for _, r := range f.runs {
			r.stop(f.video)
		}
		f.video, f.form, f.preferred, f.pace = f.pictures.stream, mpegts.UnknownForm, 0, pace{}
	}
}

// chooseSounds settles the stream of each audio track. Those that name a pid go first, so that no other takes theirs for something else.
func (f *feed) chooseSounds() {
	tracks := f.cfg.Tracks
	for len(f.sounds) < len(tracks) {
		f.sounds = append(f.sounds, choice{})
	}
	var order []int
	for i, t := range tracks {
		if t.Kind == config.Audio {
			order = append(order, i)
		}
	}
	turn := func(i int) int {
		if tracks[i].PID != 0 {
			return -1
		}
		return slices.Index(roles, tracks[i].Role)
	}
	slices.SortStableFunc(order, func(a, b int) int { return turn(a) - turn(b) })
	for at, i := range order {
		var candidates []candidate
		for _, s := range f.streams {
			rank, fits := f.fit(i, s, order[:at])
			if fits {
				candidates = append(candidates, candidate{s, rank})
			}
		}
		slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
		f.settle(&f.sounds[i], i, tracks[i].PID, candidates)
	}
}

// fit reports whether an audio track may take a stream, given the tracks that have chosen before it.
func (f *feed) fit(track int, s *mpegts.Stream, earlier []int) (rank int, fits bool) {
	t := &f.cfg.Tracks[track]
	if s.Kind != mpegts.Sound || t.PID != 0 {
		return 0, s.Kind == mpegts.Sound && s.PID == t.PID
	}
	rank = slices.Index(purposes[t.Role], s.Purpose)
	wanted := baseOf(t.Language)
	_, spoken := halfFor(t, s)
	// A sound that states no language passes for that of the first track to ask, if it leads the feed's sounds of its purpose.
	assumed := wanted != "" && spoken == "" && f.leads(s)
	if rank < 0 || wanted != "" && wanted != spoken && !assumed {
		return 0, false
	}
	unmarked := s.Purpose == mpegts.MainSound || s.Purpose == mpegts.CleanEffects
	for _, i := range earlier {
		rival, taken := &f.cfg.Tracks[i], f.sounds[i].stream
		otherLanguage := baseOf(rival.Language) != "" && wanted != "" && rival.Language != t.Language
		otherRole := rival.Role != t.Role
		_, rivals := halfFor(rival, s)
		// Feeds often carry their main sound twice, in two codecs. So only its language can show that an unmarked sound is something else.
		mayBeRivals := wanted == "" || spoken == "" || spoken == baseOf(rival.Language) || taken != nil && spoken == baseOf(taken.Language)
		switch {
		case !f.overlap(track, i):
		case taken == s && rivals == spoken && (otherRole || otherLanguage),
			assumed && otherLanguage && !otherRole && rival.PID == 0,
			t.Role != config.Main && unmarked && otherRole && rival.Role != config.AudioDescription && mayBeRivals:
			return 0, false
		}
	}
	if assumed {
		rank += len(purposes[t.Role])
	}
	return rank, true
}

// halfFor returns the channel that a track takes if a stream is dual mono, and the language that the track gets from the stream.
func halfFor(t *config.Track, s *mpegts.Stream) (channel int, spoken string) {
	if second := baseOf(s.SecondLanguage); second != "" && second == baseOf(t.Language) {
		return 1, second
	}
	return 0, baseOf(s.Language)
}

// baseOf returns the language of a tag or an ISO 639-2 code in one spelling, or "" if it states none.
func baseOf(tag string) string {
	base, _, _ := language.All.Make(tag).Raw() // Raw, since Base guesses English for a language that is not stated
	if base == (language.Base{}) {
		return ""
	}
	return base.String()
}

// leads reports whether every sound of its purpose that is listed before this one is empty.
func (f *feed) leads(s *mpegts.Stream) bool {
	return !slices.ContainsFunc(f.streams[:slices.Index(f.streams, s)], func(o *mpegts.Stream) bool {
		return o.Kind == mpegts.Sound && o.Purpose == s.Purpose && !f.isEmpty(o)
	})
}

// overlap reports whether two tracks are ever carried together.
func (f *feed) overlap(a, b int) bool {
	fromA, untilA := f.cfg.Span(a)
	fromB, untilB := f.cfg.Span(b)
	return fromA < untilB && fromB < untilA
}

// isEmpty reports whether a stream has been listed for some time, and has never brought anything.
func (f *feed) isEmpty(s *mpegts.Stream) bool { return !f.played[s] && !f.heard(s) }

// settle picks one of the candidates, which are in order. A stream that has played stays for as long as none fits better, even
// through silence. One that is empty gives way to the next, unless that is in another language.
func (f *feed) settle(c *choice, track int, pid uint16, candidates []candidate) {
	if c.pid != pid || c.others == nil {
		*c = choice{pid: pid, hasPlayed: c.hasPlayed, others: map[*mpegts.Stream]label{}, since: map[*mpegts.Stream]time.Duration{}}
	}
	maps.DeleteFunc(c.others, func(s *mpegts.Stream, was label) bool { return labelOf(s) != was || !slices.Contains(f.streams, s) })
	recalled := f.recall(c, track)
	candidates = slices.DeleteFunc(candidates, func(o candidate) bool {
		_, isOther := c.others[o.stream]
		return isOther && pid == 0
	})
	was := cmp.Or(recalled, c.stream)
	c.stream = nil
	for _, o := range candidates {
		best := candidates[0]
		standsIn := baseOf(best.stream.Language) == "" || best.stream.Language == o.stream.Language
		stays := o.stream == was && (f.played[was] || was == recalled) && (o.rank == best.rank || f.isEmpty(best.stream))
		if c.stream == nil || stays || c.stream != recalled && f.isEmpty(c.stream) && !f.isEmpty(o.stream) && standsIn {
			c.stream = o.stream
		}
	}
	if c.stream != was {
		c.since = map[*mpegts.Stream]time.Duration{}
		for _, s := range f.streams {
			c.since[s] = 0
		}
	}
	maps.DeleteFunc(c.since, func(s *mpegts.Stream, _ time.Duration) bool { return !slices.Contains(f.streams, s) })
	for _, s := range f.streams {
		if _, isKnown := c.since[s]; !isKnown {
			c.since[s] = f.now.Mono
		}
	}
	if !f.played[c.stream] {
		return
	}
	c.taken, c.hasPlayed = c.stream.PID, true
	for _, s := range f.streams {
		if s != c.stream && !c.mayMoveTo(s, f.now.Mono) {
			c.others[s] = labelOf(s)
		}
	}
}
