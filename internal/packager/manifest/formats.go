package manifest

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// The transfer characteristics of HDR (ITU-T H.273).
const (
	transferPQ  = 16
	transferHLG = 18
)

// formats reads a listing's init segments, each once.
type formats struct {
	*Listing
	parsed map[outcome.InitName]*cmaf.Init
	slates map[slateName]*cmaf.Init
	follow map[outcome.InitName]uint8 // the format of a slate after media
}

type slateName struct {
	track  int
	format uint8
	like   outcome.Digest // in place of format
}

func (l *Listing) formats() *formats {
	return &formats{l, map[outcome.InitName]*cmaf.Init{}, map[slateName]*cmaf.Init{}, map[outcome.InitName]uint8{}}
}

// named returns what an init segment says. Stores keep only init segments that parse; for any other,
// manifests leave the codec out and players find it themselves.
func (f *formats) named(track int, digest outcome.Digest) *cmaf.Init {
	name := outcome.InitName{Track: track, Digest: digest}
	if f.parsed[name] == nil {
		f.parsed[name] = new(parseInit(f.Inits[name]))
	}
	return f.parsed[name]
}

// slate returns what the init segment of a track's slates in a format says.
func (f *formats) slate(track int, format uint8) *cmaf.Init {
	name := slateName{track: track, format: format}
	if f.slates[name] == nil {
		s, ok := SlateIn(f.Channel, track, format)
		if !ok {
			s = Slate(f.Channel, track, f.model(track))
		}
		init, _ := cmaf.ParseInit(s.Init())
		f.slates[name] = &init
	}
	return f.slates[name]
}

// standIn returns what the init segment of a track's gap or slate in a row says.
func (f *formats) standIn(track int, row outcome.Row) *cmaf.Init {
	name := slateName{track: track, like: slateModel(f.Channel, row.Tracks[track])}
	if name.like.IsZero() {
		return f.slate(track, standInFormat(f.Channel, track, row))
	}
	if f.slates[name] == nil {
		init, _ := cmaf.ParseInit(SlateLike(f.Channel, track, f.Inits[outcome.InitName{Track: track, Digest: name.like}]).Init())
		f.slates[name] = &init
	}
	return f.slates[name]
}

// nextSlate returns what the init segment would say of a slate that followed a row.
func (f *formats) nextSlate(track int, row outcome.Row) *cmaf.Init {
	choice, t := row.Tracks[track], &f.Channel.Tracks[track]
	if !slateModel(f.Channel, choice).IsZero() {
		return f.standIn(track, row)
	}
	if choice.IsGap() || !f.Channel.External {
		return f.slate(track, choice.Marks.Slate())
	}
	if f.named(track, choice.Init).TenBitSlate { // which no numbered format is
		return f.standIn(track, Hide(row, row))
	}
	name := outcome.InitName{Track: track, Digest: choice.Init}
	if _, known := f.follow[name]; !known {
		f.follow[name] = uint8(slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height, Like: *f.named(track, choice.Init)}.Format())
	}
	return f.slate(track, f.follow[name])
}

// model returns the init segment that a track's gaps are like, and those slates whose URLs name no format.
// It is the track's first, which never changes. Any other stands in while that is not known.
func (f *formats) model(track int) []byte {
	if first := f.Firsts[outcome.InitName{Track: track}]; first != nil {
		return first
	}
	return AnyInit(f.Inits, f.Rows, track)
}

// AnyInit returns one of a track's init segments, or nil. It prefers one that rows name, since any
// other may be from an encoder that was refused.
func AnyInit(inits outcome.Inits, rows []outcome.Row, track int) (segment []byte) {
	for _, row := range rows {
		if choice := row.Tracks[track]; !choice.IsGap() {
			return inits.Of(track, choice.Value)
		}
	}
	var digest outcome.Digest
	for name, candidate := range inits {
		if name.Track == track && !presentation.Is(candidate) && (segment == nil || bytes.Compare(name.Digest[:], digest[:]) < 0) {
			segment, digest = candidate, name.Digest
		}
	}
	return segment
}

// usual returns what a track is like: its newest listed init segment, or else a listed gap's format, its model, or its slate's.
func (f *formats) usual(track int) *cmaf.Init {
	for _, row := range slices.Backward(f.Rows) {
		if choice := row.Tracks[track]; !choice.IsGap() {
			return f.named(track, choice.Init)
		}
	}
	for _, row := range slices.Backward(f.Rows) {
		if named := row.Tracks[track].Names.GapInit(); !named.IsZero() {
			return f.named(track, named)
		}
		if marks := row.Tracks[track].Marks; marks.Has(outcome.Unfed) || marks.Slate() != 0 && !f.isLikeModel(track, marks.Slate()) {
			return f.slate(track, marks.Slate())
		}
	}
	if segment := f.model(track); segment != nil {
		return new(parseInit(segment))
	}
	return f.slate(track, 0)
}

// isLikeModel reports whether a format is the model's own. The model then says more, such as the language.
func (f *formats) isLikeModel(track int, format uint8) bool {
	return *f.slate(track, format) == *f.slate(track, 0)
}

// codecs adds those that a track's playlist lists, or may list next, newest first.
func (f *formats) codecs(codecs []string, track int) []string {
	add := func(init *cmaf.Init) {
		if !slices.Contains(codecs, init.Codec) {
			codecs = append(codecs, init.Codec)
		}
	}
	if f.Channel.Protected() { // hls.js finds no key system for a variant that has two codecs of one kind
		add(f.usual(track))
		return codecs
	}
	media, foreseen := false, f.finished()
	var slates []*cmaf.Init
	for _, row := range slices.Backward(f.Rows) {
		choice := row.Tracks[track]
		if !choice.IsGap() {
			media = true
			add(f.named(track, choice.Init))
		}
		if f.Channel.SlateIn(row) && (choice.IsGap() || !foreseen) {
			slates, foreseen = append(slates, f.nextSlate(track, row)), true
		}
	}
	if !media && slates == nil {
		add(f.standIn(track, f.Rows[len(f.Rows)-1]))
	}
	for _, init := range slates {
		add(init)
	}
	return codecs
}

// coding is what a player must be able to decode. Tracks that differ in it are not bitrates of one another.
type coding struct {
	codec    string // for video, the family: players change profile and level as they go
	channels int
	hdr      int // the transfer characteristics, or 0 for SDR
}

func codingOf(init *cmaf.Init) coding {
	switch transfer := init.Colour.Transfer; {
	case init.Kind != cmaf.Video:
		return coding{codec: init.Codec, channels: init.Channels}
	case transfer == transferPQ, transfer == transferHLG:
		return coding{codec: init.Family(), hdr: transfer}
	}
	return coding{codec: init.Family()}
}

// content is what a viewer chooses, and a player must never change by itself.
type content struct {
	language string
	role     config.Role
}

func contentOf(track *config.Track, init *cmaf.Init) content {
	return content{shortLanguage(cmp.Or(track.Language, init.Language)), track.Role}
}

// shortLanguage spells a language as BCP 47 wants it: "en" where an init segment says "eng".
func shortLanguage(tag string) string {
	if parsed, err := language.Parse(strings.ToLower(tag)); err == nil {
		return strings.TrimPrefix(parsed.String(), "und")
	}
	return tag
}

// threeLetters spells a language as ISO 639-2 does.
func threeLetters(tag string) string {
	base, _, _ := language.Make(tag).Raw()
	return base.ISO3()
}

// groupBy puts together the tracks with equal keys. Groups and their members keep the ladder's order.
func groupBy[K comparable](tracks []int, key func(track int) K) (groups [][]int) {
	var keys []K
	for _, track := range tracks {
		k := key(track)
		if i := slices.Index(keys, k); i >= 0 {
			groups[i] = append(groups[i], track)
		} else {
			keys, groups = append(keys, k), append(groups, []int{track})
		}
	}
	return groups
}
