//go:build system

package upgrade_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// The releases so far. The third is the first with a control log, and only the last two can run beside this one.
const firstRelease, secondRelease, logRelease, fourthRelease, lastRelease = "87e0ef2", "01d3ce3", "1de96a6f", "c35a30af", "9b6c3242"

// running is a cluster whose nodes can each be of any release.
type running struct {
	*rig.Cluster
	t *testing.T
}

// layOut formats a cluster with an earlier program. The nodes get a copy of the operator's file, which is never brought up to date.
func layOut(t *testing.T, program string, options rig.Options) running {
	c := running{rig.New(t, options), t}
	text, err := os.ReadFile(c.File)
	rig.Must(t, err)
	text = regexp.MustCompile(`(?m)^(wait_for_site|repair_after):.*\n`).ReplaceAll(text, nil) // defaults, and not every release has the keys
	for _, path := range []string{c.File, c.File + ".nodes"} {
		rig.Must(t, os.WriteFile(path, text, 0o600))
	}
	for _, p := range c.Processes {
		p.Argv[0], p.Argv[slices.Index(p.Argv, c.File)] = program, c.File+".nodes"
		if p.Data != "" {
			rig.Must(t, os.RemoveAll(p.Data))
		}
	}
	rig.Must(t, c.Processes.Format())
	return c
}

// succeeds repeats an operator's command until it does.
func (c running) succeeds(program string, args ...string) {
	c.t.Helper()
	rig.Eventually(c.t, 40*time.Second, func() error {
		output, err := exec.CommandContext(c.t.Context(), program, append(args, "--dir", c.Dir)...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%v: %w\n%s", args, err, output)
		}
		return nil
	})
}

// restart returns when the nodes, now of another release, listen again.
func (c running) restart(program string, nodes local.Processes) judge.Window {
	c.t.Helper()
	down := time.Now()
	nodes.Stop()
	for _, p := range nodes {
		p.Argv[0] = program
	}
	rig.Must(c.t, nodes.Start())
	for _, p := range slices.Concat(nodes.Of("store"), nodes.Of("packager")) {
		client := c.Credentials(pki.OperatorName).Client(p.Name)
		rig.Eventually(c.t, 20*time.Second, func() error {
			rig.Must(c.t, p.Failure())
			status, body, err := rig.Get(c.t, client, "https://"+p.Address+"/healthz")
			if err == nil && status != http.StatusOK {
				_, details, _ := rig.Get(c.t, client, "https://"+p.Address+"/status")
				return fmt.Errorf("%s answers %d %s%s", p.Name, status, body, details)
			}
			return err
		})
	}
	return judge.Window{From: down, To: time.Now()}
}

// upgradeTogether follows the changelog for a release that cannot run beside this one, after a try node by node that must be refused.
func (c running) upgradeTogether() {
	c.t.Helper()
	for _, p := range []*local.Process{c.Processes.Of("packager")[0], c.Processes.Of("store")[0]} {
		p.Stop()
		had := filesIn(c.t, p.Data)
		output, err := rig.Lockstep(c.t, p.Argv[1:]...)
		if err == nil || !strings.Contains(output, "stop every node") || !maps.Equal(filesIn(c.t, p.Data), had) {
			c.t.Fatalf("%s gave %v, and went from %v to %v:\n%s", p.Name, err, had, filesIn(c.t, p.Data), output)
		}
	}
	c.restart(rig.Binary(c.t), c.Processes)
	c.succeeds(rig.Binary(c.t), "control", "status")
	c.succeeds(rig.Binary(c.t), "export") // the members are sound a moment before they have imported the plan
}

// upgradeAt restarts a site's stores or its encoders, once the cluster can spare the site.
func (c running) upgradeAt(program, site string, role judge.Part) judge.Outage {
	c.t.Helper()
	c.succeeds(program, "status", "--can-stop", site)
	return judge.Outage{Window: c.restart(program, c.Processes.At(site).Of(string(role))), Part: role, Place: site}
}

// history returns the control log's changes, a line each.
func (c running) history() (lines string) {
	var page struct{ Changes []json.RawMessage }
	rig.Must(c.t, json.Unmarshal(c.ask(c.Processes.Of("store")[0], "/v1/history"), &page))
	for _, change := range page.Changes {
		lines += string(change) + "\n"
	}
	return lines
}

// clip returns the digest of four seconds of a channel, as a program exports them.
func (c running) clip(program string, ch *config.Channel, from time.Time) [sha256.Size]byte {
	path := filepath.Join(c.t.TempDir(), "clip.mp4")
	c.succeeds(program, "clip", "--channel", ch.Name, "--start", fmt.Sprint(from.Unix()), "--end", fmt.Sprint(from.Unix()+4), "-o", path)
	file, err := os.ReadFile(path)
	rig.Must(c.t, err)
	return sha256.Sum256(file)
}

func inParts(t *testing.T, ch *config.Channel) *config.Channel {
	ch, err := ch.InParts(timeline.NewRatio(1, 2))
	rig.Must(t, err)
	return ch
}

// answers returns what every region says at some paths, once each has the given status.
func (c running) answers(statuses map[string]int) map[string]string {
	c.t.Helper()
	all := map[string]string{}
	for region := range c.Config.Regions {
		for path, want := range statuses {
			url := c.Viewers(region) + path
			rig.Eventually(c.t, 20*time.Second, func() error {
				status, body, err := rig.Get(c.t, http.DefaultClient, url)
				switch {
				case err != nil || status != want:
					return fmt.Errorf("%s answers %d, not %d: %.100q, %w", url, status, want, body, err)
				case status != http.StatusOK:
				case strings.Contains(path, ".m3u8"):
					all[url] = strings.Join(listed(string(body)), "\n")
				default:
					all[url] = fmt.Sprintf("%x", sha256.Sum256(body))
				}
				return nil
			})
		}
	}
	return all
}

func stamp(ch *config.Channel, slot int64) string { return ch.Start(slot).UTC().Format(time.RFC3339) }

func segment(ch *config.Channel, slot int64) string {
	return fmt.Sprintf("/live/%s/%s/%d.m4s", ch.Name, ch.Tracks[0].Name, ch.Tracks[0].Grid.Name(slot))
}

func recording(ch *config.Channel, from, to int64) string {
	return fmt.Sprintf("/live/%s/%s/media.m3u8?start=%s&end=%s", ch.Name, ch.Tracks[0].Name, stamp(ch, from), stamp(ch, to))
}

func TestWhatTheSecondReleaseHadInForceIsImported(t *testing.T) {
	t.Parallel()
	old := rig.Release(t, secondRelease)
	c := layOut(t, old, rig.Options{Channels: 4, Differ: true, Edit: func(c *config.Cluster) {
		c.Window, c.ArchiveSpan, c.Regions = config.MinWindow, 2, c.Regions[:2]
	}})
	c.Begin()

	// No node's own file has any of this: a hold, an end, and a store that takes over some channels.
	next, err := config.Load(c.File)
	rig.Must(t, err)
	held, ended, at := next.Channels[0], next.Channels[1], time.Now().Add(config.MinNotice+3*time.Second).Truncate(time.Second)
	first := held.SlotAt(time.Now())
	held.ArchiveRetention, held.Holds = time.Hour, []config.Hold{{From: held.Start(first), Until: held.Start(first + 2)}}
	ended.End = ended.SlotFrom(at)
	const newcomer = "ashford-store-2"
	next.Sites[0].Stores = append(next.Sites[0].Stores, config.Store{Name: newcomer, Address: fmt.Sprint("127.0.0.1:", c.Port+100), Data: filepath.Join(c.Dir, "data", newcomer), From: at})
	rig.Must(t, pki.Issue(next.Credentials, next))
	c.Config, err = local.Save(c.File+".second", next)
	rig.Must(t, err)
	c.succeeds(old, "apply", c.File+".second")
	added := local.Processes{local.New(c.Config, local.Options{Binary: old, Logs: filepath.Join(c.Dir, "logs"), File: local.OneFile(c.File + ".second")}).Processes.Named(newcomer)}
	c.Processes = append(c.Processes, added...)
	rig.Must(t, errors.Join(added.Format(), added.Start()))
	c.succeeds(old, "takedown", "--channel", ended.Name, "--start", stamp(ended, first), "--end", stamp(ended, first+1), "--yes")

	moved := held.SlotFrom(at)
	time.Sleep(time.Until(held.Start(moved + 3)))
	statuses := map[string]int{
		segment(ended, first): http.StatusGone, segment(ended, ended.End-1): http.StatusOK, recording(ended, first+1, ended.End+5): http.StatusOK,
	}
	onAir := *c.Config
	onAir.Channels = slices.Delete(slices.Clone(onAir.Channels), 1, 2)
	for _, ch := range onAir.Channels {
		for _, path := range []string{segment(ch, first), segment(ch, moved+1), recording(ch, first, moved+2)} {
			statuses[path] = http.StatusOK
		}
	}
	before, where := c.answers(statuses), c.Run("where")
	unchanged := func() {
		if after := c.answers(statuses); !maps.Equal(after, before) {
			t.Fatalf("the regions say\n%v, and said\n%v", after, before)
		}
	}

	c.upgradeTogether()
	unchanged()
	c.awaitNewMedia(onAir.Channels...)
	resumed := held.SlotAt(time.Now())
	time.Sleep(config.MinWindow * held.Duration()) // until the gaps of the stop have left the live window
	verdict := c.Watch(&onAir)
	c.expectNoGap(resumed, held.SlotAt(time.Now()), onAir.Channels...)
	exported, history := c.Run("export"), c.Run("history", "--channel", ended.Name)
	for _, want := range []string{"holds:", newcomer, stamp(ended, ended.End), "takedown"} {
		if !strings.Contains(exported+history, want) {
			t.Errorf("the log lacks %q:\n%s%s", want, exported, history)
		}
	}
	if after := c.Run("where"); after != where || !strings.Contains(after, newcomer) {
		t.Errorf("the channels are at\n%s, and were at\n%s", after, where)
	}
	c.Run("control", "confirm")
	c.Change(func(next *config.Cluster) { next.Channels[0].ArchiveRetention *= 2 })
	time.Sleep(2 * held.Duration())
	if report := verdict(); report.Seen.Gaps > 0 || report.Seen.Slots == 0 {
		t.Errorf("%d gaps in %d slots", report.Seen.Gaps, report.Seen.Slots)
	}

	// The log alone now has the takedown.
	for _, p := range c.Processes.Of("packager") {
		rig.Eventually(t, 10*time.Second, func() error {
			_, err := os.Stat(filepath.Join(p.Data, "takedowns.json"))
			if !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s still has its old takedowns: %w", p.Name, err)
			}
			return nil
		})
	}
	c.restart(rig.Binary(t), c.Processes.Of("packager"))
	unchanged()
}

// awaitNewMedia waits until every region has a segment of each channel that begins after now.
func (c running) awaitNewMedia(channels ...*config.Channel) {
	c.t.Helper()
	statuses := map[string]int{}
	for _, ch := range channels {
		statuses[segment(ch, ch.SlotFrom(time.Now())+1)] = http.StatusOK
	}
	c.answers(statuses)
}

// expectNoGap reads every track's recording of some slots from every region.
func (c running) expectNoGap(from, to int64, channels ...*config.Channel) {
	c.t.Helper()
	recordings := published{running: c}
	for region := range c.Config.Regions {
		for _, ch := range channels {
			for _, track := range ch.Tracks {
				path := fmt.Sprintf("/live/%s/%s/media.m3u8?start=%s&end=%s", ch.Name, track.Name, stamp(ch, from), stamp(ch, to))
				if playlist := recordings.read(region, path); strings.Contains(playlist, "#EXT-X-GAP") {
					c.t.Errorf("region %d answers %s with\n%s", region, path, playlist)
				}
			}
		}
	}
}

// upgrade_test.go reads back all that this release had published.
func TestARunningFirstReleaseIsUpgradedOnlyTogether(t *testing.T) {
	t.Parallel()
	first := rig.Release(t, firstRelease)
	c := layOut(t, first, rig.Options{Edit: func(c *config.Cluster) { c.Window, c.Regions = config.MinWindow, c.Regions[:2] }})
	c.Begin()
	ch := c.Config.Channels[0]
	slot := ch.SlotAt(time.Now())
	time.Sleep(time.Until(ch.Start(slot + 2)))
	statuses := map[string]int{segment(ch, slot): http.StatusOK, recording(ch, slot, slot+1): http.StatusOK}
	before := c.answers(statuses)

	c.upgradeTogether()
	c.awaitNewMedia(ch)
	if after := c.answers(statuses); !maps.Equal(after, before) {
		t.Errorf("the regions say\n%v, and said\n%v", after, before)
	}
}

// That release served /live/ beside any output, so the plan does not name it.
func TestTheThirdReleaseIsStoppedAndAllThatItListedIsReadBack(t *testing.T) {
	t.Parallel()
	old := rig.Release(t, logRelease)
	c := layOut(t, old, rig.Options{Channels: 3, Differ: true, Edit: func(c *config.Cluster) {
		c.Window, c.ArchiveSpan, c.Regions = config.MinWindow, 2, c.Regions[:2]
		c.Outputs = []config.Output{{Name: "uk"}}
		c.Channels[1].Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: 10 * time.Second}
		c.Channels[1] = inParts(t, c.Channels[1])
	}})
	c.Begin()
	plain, protected, withdrawn := c.Config.Channels[0], c.Config.Channels[1], c.Config.Channels[2]
	first := plain.SlotAt(time.Now())
	c.succeeds(old, "channel", "blackout", "start", protected.Name, "--outputs", "uk")
	c.succeeds(old, "cue", "--channel", plain.Name, "--duration", "4s")
	c.succeeds(old, "takedown", "--channel", withdrawn.Name, "--start", stamp(withdrawn, first), "--end", stamp(withdrawn, first+1), "--yes")
	time.Sleep(5 * plain.Duration())
	seen := published{running: c, from: first + 1, bodies: map[string]string{}}
	seen.add(plain, protected)
	history, clip := c.history(), c.clip(old, protected, plain.Start(first+1))

	c.upgradeTogether()
	rig.Eventually(t, 30*time.Second, c.gateIsOpen)
	c.awaitNewMedia(plain, withdrawn)
	seen.expectUnchanged()
	c.answers(map[string]int{segment(withdrawn, first): http.StatusGone})
	if now := c.history(); !strings.HasPrefix(now, history) {
		t.Errorf("the history is\n%s\nand was\n%s", now, history)
	}
	if c.clip(rig.Binary(t), protected, plain.Start(first+1)) != clip {
		t.Error("the clip has other bytes")
	}
	c.succeeds(rig.Binary(t), "archive", "verify")
}

// filesIn returns when each file and folder below dir was last written.
func filesIn(t *testing.T, dir string) map[string]time.Time {
	files := map[string]time.Time{}
	rig.Must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			files[path] = info.ModTime()
		}
		return err
	}))
	return files
}

func TestUpResumesTheFolderOfEachRelease(t *testing.T) {
	t.Parallel()
	for _, releases := range [][]string{{firstRelease}, {secondRelease}, {logRelease}, {fourthRelease}, {lastRelease}, {firstRelease, secondRelease}} {
		t.Run(strings.Join(releases, " then "), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			var path, before string
			var programs []string
			for _, release := range releases {
				programs = append(programs, rig.Release(t, release))
			}
			for _, program := range append(programs, rig.Binary(t)) {
				up, _ := rig.Up(t, program, dir, "--channels", "1", "--port", strconv.Itoa(rig.Ports(t)))
				cfg, err := config.Load(local.FileIn(dir))
				rig.Must(t, err)
				path = cmp.Or(path, segment(cfg.Channels[0], cfg.Channels[0].SlotAt(time.Now())))
				c := running{&rig.Cluster{Cluster: &local.Cluster{Config: cfg}, Dir: dir}, t}
				body := c.answers(map[string]int{path: http.StatusOK})[c.Viewers(0)+path]
				before = cmp.Or(before, body)
				if body != before {
					t.Errorf("%s has other bytes", path)
				}
				if program == rig.Binary(t) {
					c.succeeds(program, "channel", "get", "ch001")
				}
				up.Stop()
			}
		})
	}
}
