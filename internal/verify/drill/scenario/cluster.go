package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// clusterKeys are the keys of the cluster file that a scenario may set.
var clusterKeys = []string{"window", "max_source_skew", "repair_after", "standby", "manual_placement", "retention", "archive_span", "spread_epochs", "ladders", "channels"}

// Generate returns the scenario's cluster on this machine. Its channels begin at start, less their age.
func (s *Scenario) Generate(dir string, port int, start time.Time) (*config.Cluster, error) {
	return s.GenerateOn(local.Loopback(s.Nodes.For(s.Channels)), dir, port, start)
}

// GenerateOn is Generate for any hosts.
func (s *Scenario) GenerateOn(layout local.Layout, dir string, port int, start time.Time) (*config.Cluster, error) {
	start = start.Add(-s.Age)
	part, err := timeline.ParseRatio(cmp.Or(s.Part, "0"))
	if err != nil {
		return nil, fmt.Errorf("part: %w", err)
	}
	if err := layout.SetTiebreaker(s.Tiebreaker); err != nil {
		return nil, err
	}
	generated, err := local.Generate(local.Plan{
		Layout: layout, Dir: dir, Port: port,
		Channels: s.Channels, BitrateScale: s.BitrateScale, Mix: s.Mix, Part: part, Start: start, Seed: s.Seed, Dropouts: s.Dropouts, Differ: s.Differ,
		ArchiveRetention: s.ArchiveRetention, Cache: s.CacheMiB << 20, MaxDisk: s.MaxDiskMiB << 20,
	})
	if err != nil {
		return nil, err
	}
	if err := s.setEncoders(generated); err != nil {
		return nil, err
	}
	s.Protect.apply(generated)
	if s.MembersApart {
		addMembers(generated, dir, port)
	}
	var file yaml.Node
	if err := yaml.Unmarshal(config.Marshal(generated), &file); err != nil {
		return nil, err
	}
	root := file.Content[0]
	for _, key := range slices.Sorted(maps.Keys(s.Cluster)) {
		value := s.Cluster[key]
		if !slices.Contains(clusterKeys, key) {
			return nil, fmt.Errorf("line %d: cluster: unknown key %q; the keys here are %v", value.Line, key, clusterKeys)
		}
		if key == "channels" && value.Kind == yaml.SequenceNode {
			value.Content = startedAt(value.Content, start)
		}
		if old := lookUp(root, key); old != nil && old.Kind == value.Kind && old.Kind != yaml.ScalarNode {
			value.Content = slices.Concat(old.Content, value.Content)
		}
		put(root, key, &value)
	}
	for name, input := range s.Inputs {
		site, ok := generated.SiteNamed(name)
		if !ok {
			return nil, fmt.Errorf("line %d: inputs: %q is not one of %v", input.Line, name, local.SiteNames)
		}
		put(lookUp(root, "sites").Content[site], "input", &input)
	}
	c, err := config.ParseTree(root, dir)
	if err == nil {
		local.DealEpochs(c)
	}
	return c, err
}

// SpreadEpochsByDefault sets the cluster's spread_epochs, unless the scenario has.
func (s *Scenario) SpreadEpochsByDefault() {
	settings := map[string]yaml.Node{"spread_epochs": {Kind: yaml.ScalarNode, Value: "true"}}
	maps.Copy(settings, s.Cluster)
	s.Cluster = settings
}

// MockKeyServer names the SPEKE server that a drill runs itself.
const MockKeyServer = "mock"

// Protect gives channels keys from the built-in source, or from MockKeyServer.
type Protect struct {
	Rotate time.Duration `yaml:"rotate"`
	SPEKE  bool          `yaml:"speke"`
}

func (p *Protect) apply(c *config.Cluster) {
	if p == nil {
		return
	}
	keys := config.BuiltInKeys
	if p.SPEKE {
		keys = MockKeyServer // whose port is added once it listens
		c.KeyServers = map[string]config.KeyServer{keys: {SPEKE: "http://127.0.0.1", Systems: []config.DRM{config.Widevine, config.PlayReady, config.FairPlay}}}
	}
	for _, ch := range c.Channels {
		ch.Protect = config.Protection{Keys: keys, Rotate: p.Rotate}
	}
}

// addMembers gives each site a store that is only its control member. They have the cluster's last ports.
func addMembers(c *config.Cluster, dir string, port int) {
	for i := range c.Sites {
		site := &c.Sites[i]
		name := site.Name + "-member"
		site.Stores = append(site.Stores, config.Store{
			Name: name, Site: site.Stores[0].Site, Group: "control", Member: true,
			Address: fmt.Sprint("127.0.0.1:", port+local.Ports-1-i), Data: filepath.Join(dir, "data", name),
		})
	}
}

// Encoders gives the synthetic encoders of some sites their habits.
type Encoders struct {
	At            Names         `yaml:"at"` // all sites if empty
	Keep          time.Duration `yaml:"keep"`
	config.Habits `yaml:",inline"`
}

func (s *Scenario) setEncoders(c *config.Cluster) error {
	goesBlack := slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Black })
	for _, e := range slices.Concat([]Encoders{{}}, s.Encoders) {
		e.Measures = e.Measures || goesBlack
		if slices.ContainsFunc(e.At, func(name string) bool { return !slices.Contains(local.SiteNames[:], name) }) {
			return fmt.Errorf("encoders: at: %v are not all among %v", e.At, local.SiteNames)
		}
		for _, site := range c.Sites {
			for i := range site.Encoders {
				if e.At == nil || slices.Contains(e.At, site.Name) {
					site.Encoders[i].Keep, site.Encoders[i].Habits = e.Keep, e.Habits
				}
			}
		}
	}
	return nil
}

// measuresInput reports whether every encoder states evidence, without which stores cannot tell a black copy from a good one.
func measuresInput(c *config.Cluster) bool {
	return !slices.ContainsFunc(c.Sites[:], func(site config.Site) bool {
		return slices.ContainsFunc(site.Encoders, func(e config.Encoder) bool { return !e.Habits.Measures })
	})
}

// startedAt returns the channels with a start for each that has none.
func startedAt(channels []*yaml.Node, start time.Time) (started []*yaml.Node) {
	for _, original := range channels {
		channel := *original
		if channel.Kind == yaml.MappingNode && lookUp(&channel, "start") == nil {
			channel.Content = slices.Clone(channel.Content)
			put(&channel, "start", &yaml.Node{Kind: yaml.ScalarNode, Value: start.UTC().Format(time.RFC3339), Line: channel.Line})
		}
		started = append(started, &channel)
	}
	return started
}

func lookUp(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}

func put(mapping *yaml.Node, key string, value *yaml.Node) {
	name := &yaml.Node{Kind: yaml.ScalarNode, Value: key, Line: value.Line}
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			pair[0], pair[1] = name, value
			return
		}
	}
	mapping.Content = append(mapping.Content, name, value)
}
