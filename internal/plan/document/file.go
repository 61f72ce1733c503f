package document

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/plan/config"
)

// File is the plan that a cluster file describes, in parts, and without any host's settings.
type File struct {
	Topology Document            `json:"topology"`
	Ladders  map[string]Document `json:"ladders,omitempty"`
	Channels map[string]Document `json:"channels,omitempty"` // each has its name among its keys
	Revoked  []string            `json:"revoked,omitempty"`
}

// Host is what one host's file adds to the plan, by the Key of each part.
type Host map[string]Keys

// Key names one part of the plan.
func Key(kind Kind, name string) string { return string(kind) + "/" + name }

// SplitKey is the inverse of Key.
func SplitKey(key string) (Kind, string) {
	kind, name, _ := strings.Cut(key, "/")
	return Kind(kind), name
}

// Split checks a cluster file, and takes it apart. Relative paths start from dir.
func Split(text []byte, dir string) (*File, Host, error) {
	plain, err := config.PlainFile(text, dir)
	if err != nil {
		return nil, nil, err
	}
	return split(plain, dir)
}

// SplitInherited is Split by the rules of config.ParseInherited.
func SplitInherited(text []byte, dir string) (*File, Host, error) {
	_, plain, err := config.ParseInherited(text, dir)
	if err != nil {
		return nil, nil, err
	}
	return split(plain, dir)
}

func split(plain any, dir string) (_ *File, _ Host, err error) {
	root := object(WithoutNulls(plain))
	f := &File{Ladders: map[string]Document{}, Channels: map[string]Document{}}
	for name, tracks := range object(root["ladders"]) {
		f.Ladders[name] = Of(tracks)
	}
	for _, keys := range objects(root["channels"]) {
		feed := object(keys["feed"])
		if relay := Text(feed["relay"]); relay != "" && !config.IsURL(relay) && !filepath.IsAbs(relay) {
			feed["relay"] = filepath.Join(dir, relay)
		}
		f.Channels[Text(keys["name"])] = Of(keys)
	}
	for _, output := range object(root["outputs"]) {
		if file := Text(object(output)["secrets_file"]); file != "" && !filepath.IsAbs(file) {
			object(output)["secrets_file"] = filepath.Join(dir, file)
		}
	}
	revoked, _ := root["revoked"].([]any)
	for _, name := range revoked {
		f.Revoked = append(f.Revoked, Text(name))
	}
	delete(root, "channels")
	parts, host := Parts(Of(root)), Host{}
	for _, p := range parts {
		host[Key(p.Kind, p.Name)] = p.takeHostKeys()
	}
	f.Topology, err = Assemble(parts)
	return f, host, err
}

// WithAddressesOf returns the file with the nodes' addresses of another topology. A node that is not in that keeps its own.
func (f *File) WithAddressesOf(topology Document) *File {
	theirs := map[string]Keys{}
	for _, p := range Parts(topology) {
		theirs[Key(p.Kind, p.Name)] = p.Keys
	}
	parts := Parts(f.Topology)
	for _, p := range parts {
		for _, key := range AddressKeys {
			address := theirs[Key(p.Kind, p.Name)][key]
			if address != nil {
				p.Keys[key] = address
			}
		}
	}
	other := *f
	other.Topology, _ = Assemble(parts) // it has just been taken apart
	return &other
}

// Join is the inverse of Split. Nodes and archives of which host says nothing get folders beside the file.
func (f *File) Join(host Host) []byte {
	root := withHostKeys(f.Topology, host)
	if len(f.Revoked) > 0 {
		root["revoked"] = Of(f.Revoked).Value()
	}
	ladders, channels := Keys{}, []any{}
	for name, tracks := range f.Ladders {
		ladders[name] = tracks.Value()
	}
	for _, name := range slices.Sorted(maps.Keys(f.Channels)) {
		channels = append(channels, f.Channels[name].Value())
	}
	// The settings come first, and then the rest in the order in which one needs another.
	rest := []Keys{{"source": root["source"]}, {"sites": root["sites"]}, {"regions": root["regions"]}, {"ladders": ladders}, {"channels": channels}}
	for _, key := range []string{"source", "sites", "regions"} {
		delete(root, key)
	}
	file := Tree(root)
	for _, section := range rest {
		file.Content = append(file.Content, Tree(WithoutNulls(section)).Content...)
	}
	for i := 0; i < len(file.Content); i += 2 {
		oneLineEach(file.Content[i+1], lineDepth[file.Content[i].Value])
	}
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	_ = encoder.Encode(file) // the tree is well formed and the writer is memory
	return text.Bytes()
}

// lineDepth is how far below a file's section lie the nodes, tracks and channels, which get a line each.
var lineDepth = map[string]int{"sites": 3, "regions": 3, "ladders": 2, "channels": 1}

func oneLineEach(node *yaml.Node, depth int) {
	if depth == 0 && node.Kind != yaml.ScalarNode {
		node.Style = yaml.FlowStyle
	}
	for _, child := range node.Content {
		oneLineEach(child, depth-1)
	}
}

// LaddersOf returns the names of the ladders that a channel's keys name.
func LaddersOf(channel Keys) (names []string) {
	for _, keys := range LadderUsers(channel) {
		if name := Text(keys["ladder"]); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// LadderUsers returns the objects of a channel that may have the key `ladder`: itself and its changes.
func LadderUsers(channel Keys) []Keys { return append([]Keys{channel}, objects(channel["changes"])...) }

// ReadChannel reads one channel against a topology. ladders has at least those that it names.
func ReadChannel(t *config.Topology, keys, ladders Keys) (*config.Channel, error) {
	channels, err := t.ReadChannels(Tree([]any{keys}), Tree(ladders))
	if err != nil {
		return nil, err
	}
	return channels[0], nil
}
