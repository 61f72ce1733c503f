package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// Load reads a cluster file. Relative paths in it start from the file's own folder.
func Load(path string) (*Cluster, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	text, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	c, err := Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// ReadFile returns a cluster file's text, or enough of it to show that it is over the limit.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// Parse checks a cluster file's text and fills in the defaults. Relative paths start from dir.
func Parse(text []byte, dir string) (*Cluster, error) {
	root, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	return ParseTree(root, dir)
}

// ParseNodes is Parse without the file's channels and ladders, which it does not check.
func ParseNodes(text []byte, dir string) (*Cluster, error) {
	root, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	for i := len(root.Content) - 2; root.Kind == yaml.MappingNode && i >= 0; i -= 2 {
		key := root.Content[i].Value
		if key == "channels" || key == "ladders" {
			root.Content = slices.Delete(root.Content, i, i+2)
		}
	}
	return ParseTree(root, dir)
}

// ParseTree is Parse for a cluster file that is put together from parts of other YAML files.
func ParseTree(root *yaml.Node, dir string) (*Cluster, error) {
	r := newReader(dir)
	c := readCluster(r.value("cluster", root))
	if r.failed() {
		return nil, r.err()
	}
	return c, nil
}

func onlyDocument(text []byte) (*yaml.Node, error) {
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("the file is over the limit of %d MiB", MaxFileBytes>>20)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var first, second yaml.Node
	if err := decoder.Decode(&first); errors.Is(err, io.EOF) {
		return nil, Mistakes{{1, "the file is empty; `lockstep init` writes one to start from"}}
	} else if err != nil {
		return nil, fmt.Errorf("this is not valid YAML (is there a tab, or an unquoted `: `?): %w", err)
	}
	if err := decoder.Decode(&second); err == nil {
		return nil, Mistakes{{second.Line, "a second YAML document starts here; a cluster file has one"}}
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return first.Content[0], nil
}

func readCluster(root value) *Cluster {
	field := root.fields("version", "credentials", "window", "max_source_skew", "repair_after", "standby", "manual_placement", "wait_for_site", "retention",
		"archive_span", "spread_epochs", "source", "sites", "regions", "ladders", "channels", "revoked", "key_servers", "outputs", "webhooks")
	if version := field("version").integer(Version, 1, 1<<31); version != Version {
		field("version").failf("this program reads version %d, not %d", Version, version)
		return nil
	}
	c := &Cluster{
		Credentials:     field("credentials").path(),
		Window:          field("window").integer(DefaultWindow, MinWindow, 1000),
		MaxSourceSkew:   field("max_source_skew").duration(DefaultMaxSourceSkew, time.Second, time.Hour),
		RepairAfter:     field("repair_after").duration(DefaultRepairAfter, 0, 10*time.Second),
		ManualPlacement: field("manual_placement").flag(),
		SpreadEpochs:    field("spread_epochs").flag(),
		Standby:         field("standby").flag(),
		WaitForSite:     field("wait_for_site").duration(DefaultWaitForSite, 10*time.Second, 24*time.Hour),
		ArchiveSpan:     field("archive_span").integer(DefaultArchiveSpan, 1, 1000),
		Outputs:         readOutputs(field("outputs")),
		Revoked:         readRevoked(field("revoked")),
	}
	c.KeyServers, c.Webhooks = readKeyServers(field("key_servers")), readWebhooks(field("webhooks"))
	if c.Credentials == "" {
		c.Credentials = filepath.Join(root.r.dir, "certs")
	}
	if field("source").present() {
		c.Source = readSource(field("source"))
	}
	readSites(c, field("sites"))
	for _, region := range field("regions").list(1, MaxRegions) {
		c.Regions = append(c.Regions, readRegion(region))
	}
	readChannels(c, field("channels"), readLadders(field("ladders")))
	if !root.r.failed() {
		checkGroups(c, root.r)
	}

	inStores := Cluster{Window: c.Window, Channels: slices.DeleteFunc(slices.Clone(c.Channels), func(ch *Channel) bool { return ch.Archived })}
	twoWindows := inStores.twoWindows()
	c.Retention = field("retention").duration(max(DefaultRetention, twoWindows), 0, longest)
	if c.Retention < twoWindows {
		field("retention").failf("must cover two live windows, which is %s", twoWindows)
	}
	return c
}

// twoWindows returns the length of the longest channel's two live windows, which stores always keep.
func (c *Cluster) twoWindows() (length time.Duration) {
	for _, ch := range c.Channels {
		length = max(length, ch.Segment.Times(ch.Slots(2*c.Window)))
	}
	return length
}

// longest bounds durations that have no natural limit.
const longest = 100 * 365 * 24 * time.Hour
