package config

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Marshal returns a cluster file that Parse reads back as c, with a line for each node, track and
// channel. Fields at their zero value are left out, so they come back as their defaults.
func Marshal(c *Cluster) []byte {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(treeOf(c)); err != nil {
		panic(err) // the tree is well formed and the writer is memory
	}
	return text.Bytes()
}

func treeOf(c *Cluster) *yaml.Node {
	root := block().set("version", Version).set("credentials", c.Credentials).set("window", c.Window).
		set("max_source_skew", c.MaxSourceSkew).set("repair_after", c.RepairAfter.String()).set("wait_for_site", c.WaitForSite).
		set("standby", c.Standby).set("manual_placement", c.ManualPlacement).set("retention", c.Retention).set("archive_span", c.ArchiveSpan).set("revoked", marshalRevoked(c.Revoked))
	root.set("spread_epochs", c.SpreadEpochs).set("outputs", marshalOutputs(c.Outputs))
	root.set("key_servers", marshalKeyServers(c.KeyServers)).set("webhooks", marshalWebhooks(c.Webhooks))
	if c.Source != nil {
		root.set("source", nodeLine(c.Source.Name, c.Source.Address, c.Source.Listen).set("seed", c.Source.Seed))
	}
	var sites, regions []mapping
	for i := range c.Sites {
		sites = append(sites, marshalSite(c, i))
	}
	for _, region := range c.Regions {
		regions = append(regions, marshalRegion(region))
	}
	ladders, channels := marshalChannels(c)
	return root.set("sites", sites).set("regions", regions).set("ladders", ladders).set("channels", channels).Node
}

func marshalSite(c *Cluster, i int) mapping {
	site := c.Sites[i]
	m := block().set("name", site.Name).set("tiebreaker", site.Tiebreaker).set("drain_from", site.DrainFrom).set("ingest", site.Ingest)
	if c.Source != nil {
		in := c.Source.Inputs[i]
		m.set("input", line().set("delay", in.Delay).set("jitter", in.Jitter).set("loss", in.Loss).set("duplicate", in.Duplicate).
			set("reorder", in.Reorder).set("dropout", in.Dropout).set("dropout_every", in.DropoutEvery))
	}
	var encoders, stores []mapping
	for _, e := range site.Encoders {
		encoders = append(encoders, nodeLine(e.Name, e.Address, e.Listen).set("group", e.Group).set("differ", e.Differ).set("beside", e.Beside).
			set("keep", e.Keep).set("data", e.Data).set("habits", e.Habits.line()).set("drain", e.Drain).
			set("push", e.Push).set("push_cert", e.PushCert).set("push_key", e.PushKey))
	}
	for _, s := range site.Stores {
		stores = append(stores, nodeLine(s.Name, s.Address, s.Listen).set("group", s.Group).set("data", s.Data).
			set("max_disk", exactBytes(s.MaxDisk)).set("from", s.From).set("until", s.Until).set("member", s.Member).set("drain", s.Drain))
	}
	return m.set("encoders", encoders).set("stores", stores)
}

func marshalRegion(region Region) mapping {
	archive := line().set("dir", region.Archive.Dir).set("retention", region.Archive.Retention).set("spread", region.Archive.Spread)
	if s3 := region.Archive.S3; s3 != nil {
		archive.set("s3", line().set("endpoint", s3.Endpoint).set("region", s3.Region).set("bucket", s3.Bucket).set("prefix", s3.Prefix).set("role", s3.Role))
	}
	var packagers []mapping
	for _, p := range region.Packagers {
		packagers = append(packagers, nodeLine(p.Name, p.Address, p.Listen).set("group", p.Group).set("viewers", p.Viewers).set("data", p.Data).
			set("cache", exactBytes(p.Cache)).set("viewer_cert", p.ViewerCert).set("viewer_key", p.ViewerKey).set("drain", p.Drain))
	}
	return block().set("name", region.Name).set("url", region.URL).set("archive", archive).set("packagers", packagers)
}

func nodeLine(name, address, listen string) mapping {
	return line().set("name", name).set("address", address).set("listen", unless(listen, address))
}

// marshalChannels gives channels with equal tracks one ladder.
func marshalChannels(c *Cluster) (ladders mapping, channels []mapping) {
	ladders = block()
	var distinct [][]Track
	name := func(ladder []Track) string {
		i := slices.IndexFunc(distinct, func(tracks []Track) bool { return slices.Equal(tracks, ladder) })
		if i < 0 {
			i, distinct = len(distinct), append(distinct, ladder)
			ladders.set(fmt.Sprint("ladder-", i+1), marshalTracks(ladder))
		}
		return fmt.Sprint("ladder-", i+1)
	}
	for _, slots := range c.Channels {
		ch := slots.Joined() // a file speaks of segments
		m := marshalChannel(c, ch, name(ch.ladderAt(ch.First)))
		if slots.HasParts() {
			m.set("part", slots.Segment)
		}
		var changes []mapping
		for _, change := range ch.Changes {
			changes = append(changes, line().set("from", ch.Start(change.From)).
				set("ladder", name(ch.ladderAt(change.From))).set("slate", strconv.FormatBool(change.Slate)))
		}
		channels = append(channels, m.set("changes", changes))
	}
	return ladders, channels
}

// ladderAt returns the tracks that are carried in slot n, as a file lists them.
func (ch *Channel) ladderAt(n timeline.Slot) (ladder []Track) {
	for i, t := range ch.Tracks {
		if ch.Carries(i, n) {
			t.Bitrate, t.Format, t.From, t.Until = ch.BitrateAt(i, n), ch.FormatAt(i, n), 0, 0
			ladder = append(ladder, t)
		}
	}
	return ladder
}

func marshalTracks(tracks []Track) (lines []mapping) {
	for _, t := range tracks {
		if t.Kind == Text {
			t.Grid = timeline.Grid{} // it follows from the channel
		}
		lines = append(lines, line().set("name", t.Name).set("kind", t.Kind).set("rate", t.Grid.Rate).set("phase", t.Grid.Phase).
			set("timescale", t.Grid.Timescale).set("bitrate", t.Bitrate).set("width", t.Width).set("height", t.Height).
			set("language", t.Language).set("role", t.Role).set("pid", t.PID).set("codec", t.Codec).set("captions", t.Captions).set("events", t.Events).set("peak_bitrate", t.PeakBitrate).
			set("wait", t.Wait).set("copy", t.Copy).set("preset", t.Preset))
		marshalFormat(lines[len(lines)-1], t.Format)
	}
	return lines
}

func marshalChannel(c *Cluster, ch *Channel, ladder string) mapping {
	start := func(n timeline.Slot) time.Time {
		if n == Forever {
			return time.Time{}
		}
		return ch.Start(max(n, 0))
	}
	m := line().set("name", ch.Name).set("group", ch.Group).set("pinned", ch.Pinning.text()).set("encoders", ch.Encoders).set("ladder", ladder).set("start", cmp.Or(ch.AwaitsPushFrom, start(ch.First))).set("end", start(ch.End)).
		set("epoch", marshalEpoch(c, ch)).set("segment", unless(ch.Segment, defaultSegment)).
		set("offset", ch.Offset).set("external", ch.External).set("slate", ch.Slate).set("priority", ch.Priority).set("rebooked", ch.Rebooked)
	m.set("feed", marshalFeed(c, ch)).set("wait_for_encoder", ch.WaitForEncoder).set("trails", ch.Trails)
	m.set("start_with_push", ch.AwaitsPush()).set("end_after_silence", ch.EndAfterSilence)
	if ch.Order != [outcome.Sites]outcome.Site{} {
		var order []mapping
		for _, site := range ch.Order {
			order = append(order, mapping{word(c.Sites[site].Name)})
		}
		m.set("order", order)
	}
	marshalRights(m, ch)
	marshalPictures(m, ch)
	m.set("protect", line().set("keys", ch.Protect.Keys).set("rotate", ch.Protect.Rotate)).set("blackouts", marshalBlackouts(ch))
	var distrust []mapping
	for _, d := range ch.Distrust {
		distrust = append(distrust, line().set("site", c.Sites[d.Site].Name).set("from", start(d.From)).set("until", start(d.To)))
	}
	var moves []mapping
	for _, move := range ch.Moves {
		moves = append(moves, line().set("to", GroupLabel(move.To)).set("from", move.From))
	}
	return m.set("distrust", distrust).set("moves", moves)
}

// unless returns v, or the zero value if v is the default.
func unless[T comparable](v, byDefault T) (shown T) {
	if v != byDefault {
		shown = v
	}
	return shown
}

func exactBytes(n int64) string {
	if n == 0 {
		return ""
	}
	short := humanize.IBytes(uint64(n))
	if back, _ := humanize.ParseBytes(short); back == uint64(n) {
		return short
	}
	return strconv.FormatInt(n, 10)
}

// mapping builds YAML in the order written.
type mapping struct{ *yaml.Node }

func block() mapping { return mapping{&yaml.Node{Kind: yaml.MappingNode}} }
func line() mapping  { return mapping{&yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}} }

func word(text string) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode, Value: text}
	if node.ShortTag() == "!!null" {
		node.Style = yaml.DoubleQuotedStyle
	}
	return node
}

// set adds a key, unless its value is zero or empty.
func (m mapping) set(key string, v any) mapping {
	var node *yaml.Node
	switch v := v.(type) {
	case mapping:
		node = v.Node
	case []mapping:
		node = &yaml.Node{Kind: yaml.SequenceNode}
		for _, item := range v {
			node.Content = append(node.Content, item.Node)
		}
	case time.Time:
		node = word(unless(v.UTC().Format(time.RFC3339Nano), time.Time{}.Format(time.RFC3339Nano)))
	case string:
		node = word(v)
	default:
		node = word(fmt.Sprint(v))
		if slices.Contains([]string{"0", "0s", "false"}, node.Value) {
			return m
		}
	}
	if node.Value != "" || len(node.Content) > 0 {
		m.Content = append(m.Content, word(key), node)
	}
	return m
}
