package config

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// MaxOffsets is the most new offsets that a feed lists.
const MaxOffsets = 256

// MaxFeedDelay is the most by which a site may be declared to get its input later or sooner than the others.
const MaxFeedDelay = 10 * time.Second

// Feed is an MPEG-TS contribution feed, which each site's encoder turns into the channel's tracks.
type Feed struct {
	Inputs [outcome.Sites]string // where each site gets it: PushInput, or see ParseFeedAddress. A tiebreaker's may be empty.
	// Backups is where each site gets a second feed of the same programme, whose timestamps may be any. All are empty if there is none.
	Backups [outcome.Sites]string
	// Delays is how much later each site gets the same timestamps. Only sites that get their own encodings need it.
	Delays, BackupDelays [outcome.Sites]time.Duration
	// Relay, unless empty, is a URL or a video file that the source sends on to the Inputs.
	Relay   string
	Offsets []FeedOffset // in order; the first holds from the start
	Program uint16       // the number of the programme to take, or 0 for a feed that has only one
	// BackupProgram is Program for the backup. With 0 it is the same.
	BackupProgram uint16
	Use           FeedUse
	// Colour, unless empty, is that of pictures which do not state theirs in full. It takes the place of each track's own.
	Colour Colour
	// FindOffset says that the plan gives no first offset, and leaves it to the voters.
	FindOffset bool
	// Key is the stream key of a pushed feed.
	Key string
	// Conceal has the encoders repeat a picture, or add silence, where the feed lacks one. Otherwise the slot is short.
	Conceal bool
}

// FeedOffset is what is added to a feed's timestamps, from a slot on, to give time since the epoch.
type FeedOffset struct {
	From  timeline.Slot
	Ticks timeline.PTS
}

// IsURL tells a feed's address from a file's name.
func IsURL(relay string) bool { return strings.Contains(relay, "://") }

// feedURL does not repeat the address in an error, since it may hold a passphrase.
func (v value) feedURL() string {
	text := scalar(v.required(), "", FeedURLForm, func(s string) (string, bool) { return s, true })
	if v.r.inherited && text != "" {
		text = mendFeedAddress(text)
		v.node.Value = text // for plainTree
	}
	if _, err := ParseFeedAddress(text); err != nil && v.present() {
		v.failf("%v", err)
	}
	return text
}

func (v value) ticks() timeline.PTS {
	return timeline.PTS(v.required().integer(0, 0, int64(timeline.PTSWrap)-1))
}

// readFeed gives a channel its feed, if it has one. To stores and packagers it is then external.
func readFeed(c *Cluster, ch *Channel, v value) {
	if !v.present() {
		return
	}
	field := v.fields("input", "backup", "offset", "new_offsets", "relay", "program", "backup_program", "use", "delay", "backup_delay", "colour", "key", "conceal")
	f := &Feed{Offsets: []FeedOffset{{}}, FindOffset: !field("offset").present()}
	if !f.FindOffset {
		f.Offsets[0].Ticks = field("offset").ticks()
	} else if field("new_offsets").present() {
		field("new_offsets").failf("needs an offset before it")
	}
	f.Program = uint16(field("program").integer(0, 1, math.MaxUint16))
	ch.Feed, ch.External = f, true
	f.Inputs = readAddresses(c, field("input").required())
	readBackup(c, f, field("backup"), field("backup_program"))
	f.Delays, f.BackupDelays = readDelays(c, field("delay")), readDelays(c, field("backup_delay"))
	if field("backup_delay").present() && !f.HasBackup() {
		field("backup_delay").failf("needs a backup")
	}
	readPush(f, field)
	f.Use, f.Colour = readUse(f, field("use")), readColour(field("colour"))
	for _, site := range c.Sites {
		if len(site.Encoders) == 0 && !site.Tiebreaker {
			v.failf("needs an encoder at %s, which has none; give it one, or give that site `tiebreaker: true`", site.Name)
		}
	}
	for _, item := range field("new_offsets").list(0, MaxOffsets) {
		field := item.fields("from", "offset")
		next := FeedOffset{field("from").required().slot(ch, 0), field("offset").ticks()}
		if next.From <= f.Offsets[len(f.Offsets)-1].From {
			field("from").failf("must be at least one slot after the one before")
		}
		f.Offsets = append(f.Offsets, next)
	}
	readRelay(c, f, field("relay"))
	if ch.Offset.Num != 0 {
		v.failf("has its own offset, so the channel can have none")
	}
	checkEncodable(ch, v)
}

// readAddresses reads one address for all sites, or one for each. A tiebreaker needs none, and a recording may be from a time when any site was one.
func readAddresses(c *Cluster, v value) (addresses [outcome.Sites]string) {
	if v.present() && v.node.Value == PushInput {
		return [outcome.Sites]string{PushInput, PushInput, PushInput}
	}
	bySite := func(string) value { return v }
	if v.present() && v.node.Kind == yaml.MappingNode {
		bySite = v.fields(c.Sites[0].Name, c.Sites[1].Name, c.Sites[2].Name)
	}
	for i, site := range c.Sites {
		switch address := bySite(site.Name); {
		case address.present() || !v.present():
			addresses[i] = address.feedURL()
		case !site.Tiebreaker && !v.r.recorded:
			v.failf("needs an address for %s, as for every site that encodes", site.Name)
		}
	}
	return addresses
}

func readDelays(c *Cluster, v value) (delays [outcome.Sites]time.Duration) {
	bySite := v.fields(c.Sites[0].Name, c.Sites[1].Name, c.Sites[2].Name)
	for i, site := range c.Sites {
		delays[i] = bySite(site.Name).duration(0, -MaxFeedDelay, MaxFeedDelay)
	}
	if slices.Max(delays[:])-slices.Min(delays[:]) > MaxFeedDelay {
		v.failf("has sites that are over %v apart", MaxFeedDelay)
	}
	return delays
}

// DeclaresDelays reports whether any site's input has one. A nil Feed has none.
func (f *Feed) DeclaresDelays() bool {
	var none [outcome.Sites]time.Duration
	return f != nil && (f.Delays != none || f.BackupDelays != none)
}

func readBackup(c *Cluster, f *Feed, backup, program value) {
	f.BackupProgram = uint16(program.integer(0, 1, math.MaxUint16))
	if !backup.present() {
		if program.present() {
			program.failf("needs a backup")
		}
		return
	}
	f.Backups = readAddresses(c, backup)
	for site := outcome.Site(0); site < outcome.Sites && !backup.r.failed(); site++ {
		both := f.Sources(site)
		if len(both) == 2 && (both[0].Address.Excludes(both[1].Address) || !both[0].toldApart(both[1])) {
			backup.failf("cannot be told from the input at %s; give it its own port, group or streamid", c.Sites[site].Name)
		}
	}
}

func readRelay(c *Cluster, f *Feed, v value) {
	if !v.present() {
		return
	}
	if f.Relay = v.path(); IsURL(v.text()) {
		f.Relay = v.feedURL()
	}
	isOtherwise := func(input string) bool {
		address, err := ParseFeedAddress(input)
		return input != "" && (err != nil || address.Mode != UDP || address.isMulticast())
	}
	if c.Source == nil || slices.ContainsFunc(f.Inputs[:], isOtherwise) {
		v.failf("needs a source, and a unicast udp:// input for each site")
	}
}

func checkEncodable(ch *Channel, v value) {
	if v.r.failed() {
		return
	}
	if !slices.ContainsFunc(ch.Tracks, func(t Track) bool { return t.Kind == Video }) {
		v.failf("needs a ladder with a video track")
	}
	for _, t := range ch.Tracks {
		if t.Kind == Audio && !slices.Contains([]int64{16000, 22050, 24000, 32000, 44100, 48000}, t.AACRate()) {
			v.failf("is encoded as AAC at 16 to 48 kHz, and the rate of track %s is not that", t.Name)
		}
		if t.Width%2 != 0 || t.Height%2 != 0 {
			v.failf("is encoded as H.264, so track %s needs an even width and height", t.Name)
		}
	}
}

// AACRate returns the samples a second of an audio track, if it is AAC.
func (t *Track) AACRate() int64 { return audioClock(t.Grid.Rate) }

func marshalFeed(c *Cluster, ch *Channel) mapping {
	f, inputs, backups, delays, backupDelays := ch.Feed, line(), line(), line(), line()
	if f == nil {
		return line()
	}
	for i, site := range c.Sites {
		inputs.set(site.Name, f.Inputs[i])
		backups.set(site.Name, f.Backups[i])
		delays.set(site.Name, f.Delays[i])
		backupDelays.set(site.Name, f.BackupDelays[i])
	}
	var later []mapping
	for _, o := range f.Offsets[1:] {
		later = append(later, line().set("from", ch.Start(o.From)).set("offset", strconv.FormatInt(int64(o.Ticks), 10)))
	}
	if f.Inputs[0] == PushInput {
		inputs = mapping{word(PushInput)}
	}
	if f.Backups[0] == PushInput {
		backups = mapping{word(PushInput)}
	}
	m := line().set("input", inputs).set("backup", backups).set("delay", delays).set("backup_delay", backupDelays).set("relay", f.Relay)
	if m.set("key", f.Key); f.Conceal != f.IsPushed() {
		m.set("conceal", strconv.FormatBool(f.Conceal))
	}
	if !f.FindOffset {
		m.set("offset", strconv.FormatInt(int64(f.Offsets[0].Ticks), 10))
	}
	return m.set("new_offsets", later).set("program", f.Program).set("backup_program", f.BackupProgram).set("use", string(f.Use)).set("colour", f.Colour)
}

// renumbered returns a copy for slots of another length. A nil Feed stays nil.
func (f *Feed) renumbered(renumber func(timeline.Slot) timeline.Slot) *Feed {
	if f == nil {
		return nil
	}
	c := *f
	c.Offsets = slices.Clone(f.Offsets)
	for i, o := range c.Offsets {
		c.Offsets[i].From = renumber(o.From)
	}
	return &c
}

// OffsetAt returns the offset of slot n, and the first later slot that has a new one, or Forever.
func (f *Feed) OffsetAt(n timeline.Slot) (ticks timeline.PTS, until timeline.Slot) {
	for i, o := range f.Offsets {
		if i > 0 && o.From > n {
			return ticks, o.From
		}
		ticks = o.Ticks
	}
	return ticks, Forever
}

// sameOffsets reports whether two feeds place the slots [from, to) alike. Sites take a file at different
// moments, and would otherwise show different pictures in one slot.
func sameOffsets(was, is *Feed, from, to timeline.Slot) bool {
	if was == nil || is == nil || is.FindOffset {
		return true // the voters keep the anchors that they have
	}
	for n := from; n < to; {
		before, until := was.OffsetAt(n)
		after, next := is.OffsetAt(n)
		if n = min(until, next); before != after || was.FindOffset {
			return false
		}
	}
	return true
}

// FromSource reports whether the source makes or relays the channel's input.
func (ch *Channel) FromSource() bool { return !ch.External || ch.Feed != nil && ch.Feed.Relay != "" }
