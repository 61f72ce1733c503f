//go:build system

package install

import (
	"bytes"
	"fmt"
	"image/jpeg"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/feed"
	"lockstep/test/rig"
)

// confine makes the test program stand in for systemd. It is followed by a role, the calls that are allowed, and a command.
const confine = "confine"

func TestMain(m *testing.M) {
	if len(os.Args) > 4 && os.Args[1] == confine {
		panic(runConfined(os.Args[2], strings.Fields(os.Args[3]), os.Args[4:]))
	}
	m.Run()
}

// runConfined kills a store or packager for any other call, as the units of 0.5.0 do. Hosts keep their units through an upgrade.
func runConfined(role string, calls, argv []string) error {
	policy := seccomp.Policy{DefaultAction: seccomp.ActionKillProcess, Syscalls: []seccomp.SyscallGroup{{Names: calls, Action: seccomp.ActionAllow}}}
	if role == "encoder" {
		policy.DefaultAction = seccomp.ActionErrno
	}
	if err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy}); err != nil {
		return err
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}

// allowedCalls returns those of this machine that a role's unit allows.
func allowedCalls(t *testing.T, role string) (calls []string) {
	unit, err := os.ReadFile(filepath.Join(rig.Root(t), "deploy", "systemd", "lockstep-"+role+"@.service"))
	rig.Must(t, err)
	machine, err := arch.GetInfo("")
	rig.Must(t, err)
	names := strings.Fields(string(regexp.MustCompile(`(?m)^SystemCallFilter=(.*)$`).FindSubmatch(unit)[1]))
	for i := 0; i < len(names); i++ {
		if strings.HasPrefix(names[i], "@") {
			group := run(t, "", "systemd-analyze", "syscall-filter", "--no-pager", names[i])
			for _, member := range regexp.MustCompile(`(?m)^ +([@\w-]+)$`).FindAllStringSubmatch(group, -1) {
				names = append(names, member[1])
			}
		} else if _, exists := machine.SyscallNames[names[i]]; exists {
			calls = append(calls, names[i])
		}
	}
	slices.Sort(calls)
	return slices.Compact(calls)
}

func TestEachKindOfNodeRunsUnderItsUnitsFilter(t *testing.T) {
	t.Parallel()
	rate, port := timeline.NewRatio(25, 1), rig.Ports(t)
	pictures, err := feed.Make(t.Context(), rate, 2*time.Minute)
	rig.Must(t, err)
	inputs := config.Feed{Offsets: make([]config.FeedOffset, 1), FindOffset: true}
	var addresses []*net.UDPAddr
	for site := range inputs.Inputs {
		addresses = append(addresses, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port + 1 + site})
		inputs.Inputs[site] = "udp://" + addresses[site].String()
	}
	c := rig.New(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := c.Channels[0]
		video, audio := ch.Tracks[ch.Track("360p")], ch.Tracks[ch.Track("audio")]
		video.Grid, err = timeline.NewGrid(ch.Segment, rate, timeline.Ratio{}, 0)
		rig.Must(t, err)
		video.Bitrate, audio.Bitrate = 800_000, 96_000
		ch.External, ch.Feed, ch.Tracks, ch.Thumbnails = true, &inputs, []config.Track{video, audio}, true
		c.Source, c.ArchiveSpan, c.Regions = nil, 2, c.Regions[:1]
	}})
	self, err := os.Executable()
	rig.Must(t, err)
	for _, p := range c.Processes {
		p.Argv = append([]string{self, confine, p.Role, strings.Join(allowedCalls(t, p.Role), " ")}, p.Argv...)
	}
	rig.Must(t, pictures.Play(t.Context(), time.Now(), addresses))
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()

	ch := c.Config.Channels[0]
	from := ch.SlotAt(time.Now()) + 4 // by then each node has done its chores, and a span is archived
	rig.Eventually(t, time.Minute, func() error {
		for _, p := range c.Processes {
			rig.Must(t, p.Failure())
		}
		n := max(from, ch.SlotAt(time.Now())-3)
		track := fmt.Sprintf("%s/live/%s/%s/", c.Viewers(0), ch.Name, ch.Tracks[0].Name)
		if status, _, err := rig.Get(t, http.DefaultClient, fmt.Sprint(track, ch.Tracks[0].Grid.Name(n), ".m4s")); status != http.StatusOK {
			return fmt.Errorf("segment %d: %d, %w", n, status, err)
		}
		status, body, _ := rig.Get(t, http.DefaultClient, fmt.Sprint(track, "thumbnail/", n, ".jpg"))
		if _, err := jpeg.Decode(bytes.NewReader(body)); err != nil {
			return fmt.Errorf("thumbnail %d: %d %.100q: %w", n, status, body, err)
		}
		return nil
	})
}
