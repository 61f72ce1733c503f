package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"lockstep/internal/operator/local"
)

// cluster is `lockstep up`. It is known only through cluster.json, so any release will do.
type cluster struct {
	local.Description
	program, dir string
	packagers    []*packager
	started      []*exec.Cmd
}

type packager struct{ local.DescribedProcess }

func (p *packager) kill() { _ = syscall.Kill(p.Pid, syscall.SIGKILL) }

func startCluster(ctx context.Context, program string, port int) (c *cluster, err error) {
	c = &cluster{program: program}
	if c.dir, err = os.MkdirTemp(*dir, "packager-"); err != nil {
		return nil, err
	}
	file := filepath.Join(c.dir, "cluster.yaml")
	err = exec.CommandContext(ctx, program, "init", file, "--differ", "--cache=256MiB", "--start-in=4s", fmt.Sprint("--channels=", *channels),
		fmt.Sprint("--bitrate-scale=", *scale), fmt.Sprint("--port=", port+1)).Run()
	var text []byte
	if err == nil {
		text, err = os.ReadFile(file)
	}
	if err == nil {
		text = regexp.MustCompile(`(?m)^archive_span:.*\n`).ReplaceAll(text, nil)
		err = os.WriteFile(file, fmt.Appendf(text, "archive_span: %d\n", *span), 0o600)
	}
	if err == nil {
		_, err = c.start([]string{program, "up", "--config", file, "--dir", c.dir, fmt.Sprint("--port=", port)})
	}
	if err == nil {
		err = await(ctx, func() error {
			text, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
			return errors.Join(err, json.Unmarshal(text, &c.Description))
		})
	}
	if err != nil {
		c.stop()
		return nil, fmt.Errorf("starting %s: %w", program, err)
	}
	for _, p := range c.Processes {
		if p.Role == "packager" {
			c.packagers = append(c.packagers, &packager{p})
		}
	}
	return c, nil
}

func (c *cluster) start(argv []string) (pid int, err error) {
	command := exec.Command(argv[0], argv[1:]...)
	if err := command.Start(); err != nil {
		return 0, err
	}
	c.started = append(c.started, command)
	return command.Process.Pid, nil
}

func (c *cluster) stop() {
	for _, command := range c.started {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	}
	_ = os.RemoveAll(c.dir)
}

// replace runs another process in a packager's place.
func (c *cluster) replace(ctx context.Context, p *packager, argv []string) (err error) {
	p.kill()
	time.Sleep(500 * time.Millisecond)
	if p.Pid, err = c.start(argv); err != nil {
		return err
	}
	return await(ctx, func() error { return get(ctx, p.URL+"/healthz", new(bytes.Buffer)) })
}

func await(ctx context.Context, try func() error) (err error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err = try(); err == nil || ctx.Err() != nil || time.Since(began) > 2*time.Minute {
			return err
		}
	}
}

type usage struct{ seconds, peak, fetched, archived float64 }

// usage is zero for a packager that does not run.
func (p *packager) usage(ctx context.Context) (u usage) {
	var page bytes.Buffer
	proc, err := procfs.NewProc(p.Pid)
	if err != nil || get(ctx, p.URL+"/metrics", &page) != nil {
		return u
	}
	metric := func(name string) (value float64) {
		if found := regexp.MustCompile(`(?m)^lockstep_` + name + ` (\S+)$`).FindSubmatch(page.Bytes()); found != nil {
			value, _ = strconv.ParseFloat(string(found[1]), 64)
		}
		return value
	}
	stat, _ := proc.Stat()
	status, _ := proc.NewStatus()
	return usage{stat.CPUTime(), float64(status.VmHWM), metric("packager_fetched_bytes_total"), metric("archive_written_bytes_total")}
}

func (c *cluster) usage(ctx context.Context) (all []usage) {
	for _, p := range c.packagers {
		all = append(all, p.usage(ctx))
	}
	return all
}

// timeThePast exports a clip of the run through the first region, and lets a late one archive as much as that has.
func (c *cluster) timeThePast(ctx context.Context, loads []string, since time.Time, archived float64) (string, error) {
	began, length := time.Now(), time.Since(since).Truncate(10*time.Second)
	if out, err := exec.CommandContext(ctx, c.program, "clip", "--dir", c.dir, "--channel", c.Channels[0].Name, "-o", filepath.Join(c.dir, "clip.mp4"),
		"--start", since.UTC().Format(time.RFC3339), "--end", since.Add(length).UTC().Format(time.RFC3339)).CombinedOutput(); err != nil {
		return "", fmt.Errorf("clip: %w: %s", err, out)
	}
	report := fmt.Sprintf("%s clip of %v: %.2f s\n", c.program, length, time.Since(began).Seconds())
	i := slices.Index(loads, "late")
	if i < 0 {
		return report, nil
	}
	late, began := c.packagers[i], time.Now()
	if err := c.replace(ctx, late, late.Argv); err != nil {
		return "", err
	}
	err := await(ctx, func() error {
		if u := late.usage(ctx); u.archived < archived {
			return fmt.Errorf("the late region has archived %.0f of %.0f bytes", u.archived, archived)
		}
		return nil
	})
	return report + fmt.Sprintf("%s catch-up of %.0f MB: %.1f s\n", c.program, archived/1e6, time.Since(began).Seconds()), err
}
