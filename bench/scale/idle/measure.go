package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// node is a real process.
type node struct {
	role, name, address string
	cmd                 *exec.Cmd
	log                 string
	figures             []string
}

func (n *node) start(file string) error {
	n.log = file + "." + n.role + ".log"
	log, err := os.Create(n.log)
	if err != nil {
		return err
	}
	defer log.Close()
	n.cmd = exec.Command(*binary, n.role, "--config", file, "--name", n.name)
	n.cmd.Stderr = log
	return n.cmd.Start()
}

func (n *node) stop() { _, _ = n.cmd.Process.Kill(), n.cmd.Wait() }

func (n *node) note(format string, args ...any) {
	n.figures = append(n.figures, fmt.Sprintf(format, args...))
}

// usage returns the processor time so far, to a nanosecond, and the resident bytes.
func (n *node) usage() (cpu time.Duration, memory int) {
	threads, _ := procfs.AllThreads(n.cmd.Process.Pid) // a node that has ended has failed await already
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			cpu += time.Duration(stat.RunningNanoseconds)
		}
		if stat, err := thread.Stat(); err == nil {
			memory = stat.ResidentMemory()
		}
	}
	return cpu, memory
}

func (n *node) series(creds *pki.Credentials) (count int, err error) {
	answer, err := creds.Client(n.name).Get("https://" + n.address + "/metrics")
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return bytes.Count(text, []byte("\nlockstep_")), err
}

// edition returns 0 if the node does not answer.
func (n *node) edition(creds *pki.Credentials) uint64 {
	var status struct{ File config.Standing }
	asker := creds.Client(n.name)
	defer asker.CloseIdleConnections()
	_ = mtls.Call(context.Background(), asker, http.MethodGet, "https://"+n.address+"/status", nil, &status)
	return status.File.Number
}

// await returns how long a condition took to hold.
func (n *node) await(done func() bool) (time.Duration, error) {
	began := time.Now()
	for !done() {
		if time.Sleep(5 * time.Millisecond); time.Since(began) > time.Minute {
			log, _ := os.ReadFile(n.log)
			return 0, fmt.Errorf("gave up on the %s, whose log begins:\n%.2000s", n.role, log)
		}
	}
	return time.Since(began).Round(time.Millisecond), nil
}

func measure(c *config.Cluster, nodes []*node, others *peers) error {
	creds, err := pki.Load(c.Credentials, pki.OperatorName)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if _, err := n.await(func() bool { return others.linked(n.name, time.Time{}) > 0 }); err != nil {
			return err
		}
	}
	time.Sleep(8 * time.Second) // for the rest of the links, and for the file to be confirmed
	if err := errors.Join(idle(nodes, others, creds), reload(c, creds, nodes, others), relink(nodes[0], others)); err != nil {
		return err
	}
	for _, n := range nodes {
		fmt.Printf("%d channels, %s: %s\n", len(c.Channels), n.role, strings.Join(n.figures, ", "))
	}
	return nil
}

func idle(nodes []*node, others *peers, creds *pki.Credentials) error {
	began, before := time.Now(), map[*node]time.Duration{}
	for _, n := range nodes {
		before[n], _ = n.usage()
		others.longestSilence(n.name)
	}
	time.Sleep(*idleFor)
	for _, n := range nodes {
		cpu, memory := n.usage()
		n.note("%d links, %.1f millicores, %d MiB", others.linked(n.name, began), 1000*(cpu-before[n]).Seconds()/time.Since(began).Seconds(), memory>>20)
		n.note("silence %s", others.longestSilence(n.name))
	}
	for _, n := range nodes {
		series, err := n.series(creds)
		if n.note("%d series", series); err != nil {
			return err
		}
	}
	return nil
}

// reload changes a setting. Heartbeats leave under the lock that votes wait for, so a reload that holds
// it shows as a longer silence.
func reload(c *config.Cluster, creds *pki.Credentials, nodes []*node, others *peers) error {
	before := map[*node]uint64{}
	for _, n := range nodes {
		before[n] = n.edition(creds)
		others.longestSilence(n.name)
	}
	began := time.Now()
	change := client.Request{Method: http.MethodPatch, Path: "settings", Body: map[string]string{"repair_after": (c.RepairAfter + time.Millisecond).String()}}
	_, err := client.Of(c, creds).Do(context.Background(), change, new(any))
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if _, err := n.await(func() bool { return n.edition(creds) > before[n] }); err != nil {
			return err
		}
		n.note("reloaded in %s", time.Since(began).Round(10*time.Millisecond))
	}
	time.Sleep(time.Second)
	for _, n := range nodes {
		n.note("with silence %s", others.longestSilence(n.name))
	}
	return nil
}

// relink pauses the store until its links have timed out.
func relink(store *node, others *peers) error {
	links := others.linked(store.name, time.Now().Add(-time.Second))
	if err := store.cmd.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(6 * time.Second)
	resumed := time.Now()
	if err := store.cmd.Process.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	took, err := store.await(func() bool { return others.linked(store.name, resumed) >= links })
	store.note("relinked in %s", took)
	return err
}
