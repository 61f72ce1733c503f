package havoc

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// largeScale makes every video segment too big for an encoder to send in one piece.
const largeScale = 0.5

// byteRate is what all channels make in a second: 16 Mbit each at a scale of 1, and their boxes.
func (p Plan) byteRate() float64 {
	const media, boxes = 2e6, 4e3
	large := min(p.Large, p.Channels)
	return media*(float64(large)*max(p.Scale, largeScale)+float64(p.Channels-large)*p.Scale) + boxes*float64(p.Channels)
}

type clusterFile struct {
	Ladders  map[string]yaml.Node
	Channels []map[string]yaml.Node
	Rest     map[string]yaml.Node `yaml:",inline"`
}

// generate has `lockstep init` write a cluster file, and reads it.
func (p Plan) generate(ctx context.Context, path string, scale float64) (file clusterFile, err error) {
	args := []string{"init", path, "--port", strconv.Itoa(p.Port + 1), "--channels", strconv.Itoa(p.Channels),
		"--bitrate-scale", fmt.Sprint(scale), "--retention", p.Retention.String(), "--differ=" + strconv.FormatBool(p.Differ),
		"--seed", fmt.Sprint(p.Seed), "--start-in", "5s", "--cache", "64MiB"}
	if p.Part != "" {
		args = append(args, "--part", p.Part)
	}
	if p.MaxDisk != "" {
		args = append(args, "--max-disk", p.MaxDisk)
	}
	if p.Tiebreaker {
		args = append(args, "--tiebreaker", siteNames[2])
	}
	if p.SharedHosts {
		args = append(args, p.sharedHosts()...)
	} else if p.Groups > 1 || p.Stores > 1 {
		args = append(args, p.hosts()...)
	}
	output, err := exec.CommandContext(ctx, p.Binary, args...).CombinedOutput()
	if err != nil {
		return file, fmt.Errorf("lockstep init: %w: %s", err, output)
	}
	text, err := os.ReadFile(path)
	return file, errors.Join(err, yaml.Unmarshal(text, &file))
}

const here = "127.0.0.1"

var siteNames, regionNames = []string{"ashford", "brennan-point", "coralline"}, []string{"north", "south", "west"}

// sharedHosts gives each site a loopback address of its own, since stores at 127.0.0.1 do not count as sharing a host.
func (p Plan) sharedHosts() []string {
	args := []string{"--source", here, "--cores", "4"}
	for i, site := range siteNames {
		host := fmt.Sprint("127.0.0.", 11+i)
		args = append(args, "--stores", site+"="+host, "--packagers", regionNames[i]+"="+here)
		if i < 2 || !p.Tiebreaker {
			args = append(args, "--encoders", site+"="+host+","+host)
		}
	}
	return args
}

// hosts lays out the groups on this machine.
func (p Plan) hosts() []string {
	times := func(n int) string { return strings.Join(slices.Repeat([]string{here}, n), ",") }
	args := []string{"--source", here, "--groups", strconv.Itoa(p.Groups)}
	for _, site := range siteNames {
		args = append(args, "--stores", site+"="+times(p.Groups*p.Stores))
	}
	for _, region := range regionNames {
		args = append(args, "--packagers", region+"="+times(2*p.Groups))
	}
	return args
}

// write makes the cluster file, in which the first channels are large.
func (p Plan) write(ctx context.Context, path string) error {
	file, err := p.generate(ctx, path, p.Scale)
	if err != nil || p.Large == 0 || p.Scale >= largeScale {
		return err
	}
	scratch, err := os.MkdirTemp(p.Dir, "large")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	large, err := p.generate(ctx, filepath.Join(scratch, "plan.yaml"), largeScale)
	if err != nil {
		return err
	}
	for _, channel := range file.Channels[:min(p.Large, p.Channels)] {
		name := channel["ladder"]
		ladder := large.Ladders[name.Value]
		name.Value += "-large"
		channel["ladder"], file.Ladders[name.Value] = name, ladder
	}
	text, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o640)
}
