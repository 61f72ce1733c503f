package api

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

var seeds = flag.Int("seeds", 4, "how many series of files to apply")

// edits makes random edits to a cluster file, of which about half are allowed.
type edits struct {
	*rand.Rand
	now   time.Time
	added int
}

func (e *edits) time() time.Time {
	return e.now.Add([]time.Duration{-time.Hour, time.Second, 10 * time.Second, 2 * time.Minute, 5 * time.Minute, time.Hour}[e.IntN(6)])
}

func (e *edits) edit(c *config.Cluster) {
	ch, site := c.Channels[e.IntN(len(c.Channels))], &c.Sites[e.IntN(outcome.Sites)]
	group := c.Groups()[e.IntN(len(c.Groups()))].Name
	e.added++
	switch e.IntN(18) {
	case 0, 1, 2:
		added := &config.Channel{Name: fmt.Sprint("ch", e.IntN(12)), Epoch: ch.Epoch, Segment: ch.Segment, End: config.Forever, Group: group, Tracks: slices.Clone(c.Channels[0].Tracks[:2])}
		added.First, added.External = added.SlotFrom(e.time()), e.IntN(2) == 0
		if added.External && e.IntN(3) > 0 {
			input := fmt.Sprint("udp://:", 5000+e.IntN(2))
			added.Feed = &config.Feed{Inputs: [outcome.Sites]string{input, input, input}, Offsets: []config.FeedOffset{{}}}
		}
		c.Channels = append(c.Channels, added)
	case 3, 4:
		if ch != c.Channels[0] {
			ch.End = ch.SlotFrom(e.time())
		}
	case 5:
		ch.First = ch.SlotFrom(e.time())
	case 6:
		c.Channels = slices.DeleteFunc(c.Channels, func(other *config.Channel) bool { return other == ch && ch != c.Channels[0] })
	case 7:
		ch.Moves = append(ch.Moves, config.Move{From: e.time(), To: group})
	case 8:
		ch.Group, ch.Moves = ch.LastGroup(), nil
	case 9:
		ch.Tracks = slices.Clone(ch.Tracks)
		ch.Tracks[0].Bitrate += 1000
	case 10:
		ch.ArchiveRetention, ch.Holds = time.Duration(e.IntN(3))*time.Hour, []config.Hold{{From: e.time()}}[:e.IntN(2)]
	case 11:
		name := fmt.Sprint("store-", e.added)
		site.Stores = append(site.Stores, config.Store{Name: name, Group: group, Address: name + ":1", Data: "/d", From: e.time()})
	case 12:
		site.Stores[e.IntN(len(site.Stores))].Until = e.time()
	case 13:
		i := e.IntN(len(site.Stores))
		site.Stores = slices.Delete(site.Stores, i, i+1)
	case 14:
		if i := e.IntN(len(site.Encoders) + 1); i > 0 && i < len(site.Encoders) {
			site.Encoders = slices.Delete(site.Encoders, i, i+1)
		} else {
			site.Encoders = append(site.Encoders, config.Encoder{Name: fmt.Sprint("encoder-", e.added), Group: group, Address: fmt.Sprint("e", e.added, ":1")})
		}
	case 15:
		site.DrainFrom, c.Regions[0].Archive.Retention = e.time(), time.Duration(1+e.IntN(3))*time.Hour
	case 16:
		site.Encoders[e.IntN(len(site.Encoders))].Group = group
	case 17:
		c.Regions[1].Packagers[e.IntN(len(c.Regions[1].Packagers))].Group, c.Retention = group, time.Duration(1+e.IntN(2))*5*time.Minute
	}
}

// following is a node that takes its share as changes, now and then.
type following struct {
	state.Share
	revision uint64
}

// A series of files goes to the parser and checks that editions use, and to the API. Both must take the same files, and every
// node must end up with its part of what the parser makes of the last one.
func TestAppliesBuildWhatTheParserReads(t *testing.T) {
	taken, refused := 0, 0
	for seed := range uint64(*seeds) {
		text := planText(3, "")
		c, random := newCluster(t, text), &edits{Rand: rand.New(rand.NewPCG(seed, 0))}
		parse := func(text string) (*config.Cluster, error) { return config.Parse([]byte(text), "/etc/lockstep") }
		var removed []config.Removal
		followers := map[string]*following{}
		for step := range 60 {
			c.wait(time.Duration(random.IntN(240)) * time.Second)
			c.recordedToNow()
			random.now = c.time()
			old, _ := parse(text)
			edited, _ := parse(text)
			for range 1 + random.IntN(2) {
				random.edit(edited)
			}
			nextText := string(config.Marshal(edited))
			next, err := parse(nextText)
			if err != nil {
				continue // apply refuses it by the same parser, before any call
			}
			verdict := config.CheckChange(old, next, c.time(), removed...)
			a := []user{c.admin(), c.admin().elsewhere()}[step%2].call("POST /v1/apply", c.application(nextText, text))
			if verdict == nil && (isStricter(a) || c.clashesWithAKeptFeed(a, old, next)) {
				continue
			}
			if (verdict == nil) != (a.Code == http.StatusOK) {
				t.Fatalf("seed %d, step %d: the parser's checks say %v, and the API %d %s\nfrom\n%s\nto\n%s", seed, step, verdict, a.Code, a.Body, text, nextText)
			}
			if verdict != nil {
				refused++
				continue
			}
			taken, text, removed = taken+1, nextText, config.Removals(old, next, c.time(), removed)
			c.expectPlan(next, followers, random.Rand)
			if step%10 == 0 {
				c.must(c.members[1].state.Restore(bytes.NewReader(c.snapshot(c.members[1]))))
			}
		}
		if !bytes.Equal(c.snapshot(c.members[0]), c.snapshot(c.members[1])) {
			t.Errorf("seed %d: a member that restored snapshots has another state", seed)
		}
	}
	if taken < 15**seeds || refused < 4**seeds {
		t.Errorf("only %d files were taken and %d refused", taken, refused)
	}
}

// isStricter reports whether a refusal is by one of the rules that the log adds.
func isStricter(a answer) bool {
	cause := document.Text(a.keys["error"])
	return strings.Contains(cause, "delete it once its stage is archived") || strings.Contains(cause, "needs two of the stores") ||
		strings.Contains(cause, "has a hold; take that out first")
}

// clashesWithAKeptFeed reports whether a refusal is of a port, where a pushed feed has stayed or may stay on an encoder that the file does not give it.
func (c *cluster) clashesWithAKeptFeed(a answer, old, next *config.Cluster) bool {
	isKept := func(ch *config.Channel) bool {
		_, planned := c.planned(ch.Name)
		is := next.Channel(ch.Name)
		if is == nil || is.Feed == nil {
			return false
		}
		sites, same := old.SameEncoders(ch, next, is)
		return same < sites || planned.Assigned.Encoders != config.Assignments{}.Encoders
	}
	return strings.Contains(document.Text(a.keys["error"]), "use another port") && slices.ContainsFunc(old.Channels, isKept)
}

func (c *cluster) expectPlan(want *config.Cluster, followers map[string]*following, random *rand.Rand) {
	c.Helper()
	slices.SortFunc(want.Channels, func(a, b *config.Channel) int { return cmp.Compare(a.Name, b.Name) })
	want.Place()
	exported, err := draft.Export(c.plan().View(), true)
	c.must(err)
	_, host, err := document.Split(config.Marshal(want), "/")
	c.must(err)
	text := Exported{File: exported}.Text(host)
	whole, err := config.Parse(text, "/")
	c.must(err)
	if got := config.Marshal(whole); !bytes.Equal(got, config.Marshal(want)) || !IsExport(text, c.split(string(text))) {
		c.Fatalf("the plan is\n%s\nand the file\n%s", got, config.Marshal(want))
	}
	for _, node := range want.Nodes() {
		if followers[node.Name] == nil {
			followers[node.Name] = new(following)
		}
		if random.IntN(3) > 0 {
			continue
		}
		f, from := followers[node.Name], c.members[random.IntN(2)]
		from.catchUp()
		changes := from.state.Changes(node.Name, f.revision)
		c.must(f.Apply(changes))
		f.revision = changes.Revision
		c.expectShare(node, f.Cluster(want), want)
		if fresh := c.shareOf(node.Name); !slices.Equal(slices.Sorted(maps.Keys(f.Channels)), slices.Sorted(maps.Keys(fresh.Channels))) || !reflect.DeepEqual(f.Catalog(), fresh.Catalog()) {
			c.Fatalf("%s has by changes another share than it gets whole", node.Name)
		}
	}
}

func (c *cluster) expectShare(node config.Node, got, whole *config.Cluster) {
	c.Helper()
	for _, ch := range got.Channels {
		if ch.Creation.Edition == 0 || slices.Contains(ch.Creation.Voters[:], "") {
			c.Fatalf("%s has no first voters for %s", node.Name, ch.Name)
		}
		if parsed := whole.Channel(ch.Name); parsed != nil {
			parsed.Creation, parsed.Assigned = ch.Creation, ch.Assigned // which no file has
		}
	}
	if !reflect.DeepEqual(got.Sites, whole.Sites) || !reflect.DeepEqual(got.Regions, whole.Regions) || !reflect.DeepEqual(got.ShareOf(node.Name), whole.ShareOf(node.Name)) {
		c.Fatalf("%s follows\n%s\nof\n%s", node.Name, config.Marshal(got), config.Marshal(whole))
	}
	site, _ := whole.SiteNamed(node.Place)
	for _, ch := range whole.Channels {
		needed := node.Role == "source" && ch.FromSource() || node.Role == "encoder" && ch.IsCutByCluster() && whole.EncoderOf(site, ch) == node.Name
		has := got.Channel(ch.Name)
		if has == nil && needed || has != nil && !reflect.DeepEqual(has, ch) {
			c.Fatalf("%s has %+v for %+v", node.Name, has, ch)
		}
		if has != nil && node.Role == "store" && !slices.Contains(ch.Groups(), whole.Store(node.Name).Group) {
			c.Fatalf("%s follows %s, which is another group's", node.Name, ch.Name)
		}
	}
}
