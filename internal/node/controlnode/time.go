package controlnode

// This file keeps the node's timeline.Steady: it saves it, and compares it with the members'.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

const (
	// TimePath gives a node's time to other nodes. An admin posts their own clock's to it, to confirm the host's.
	TimePath = Prefix + "time"
	// TimeFile is the name of a node's last agreed time in its folder.
	TimeFile = "time"

	compareTimeEvery = time.Second
	saveTimeEvery    = time.Minute
	// askIfConfirmedEvery is for a time that is partly assumed, which it may be for months.
	askIfConfirmedEvery = 10 * time.Second
	// stepWorthAsking is the least step of the host's clock about which the members are asked. A smaller one is soon made up.
	stepWorthAsking = 100 * time.Millisecond
	// assumedWorthTelling is the least delay of deletions that `status` tells of. It is a little under what raises an archive's alert.
	assumedWorthTelling = 4 * time.Minute
	maxTimeText         = 100
)

// TimeStatus is how a node's time stands to its host's clock. It is zero while they agree.
type TimeStatus struct {
	// Step is how far the host's clock is ahead.
	Step time.Duration `json:"step_ns,omitzero"`
	// Booted says that the difference may be the time for which the host was off.
	Booted bool `json:"booted,omitzero"`
	// Assumed is by how much deletions are held back; see timeline.Steady.
	Assumed time.Duration `json:"assumed_ns,omitzero"`
}

// savedTime is an agreed time, and the host's monotonic time then.
type savedTime struct {
	Time    time.Time     `json:"time"`
	Boot    string        `json:"boot"`
	Uptime  time.Duration `json:"uptime_ns"`
	Assumed time.Duration `json:"assumed_ns,omitzero"`
}

// timekeeper has a node's time. It is safe for concurrent use.
type timekeeper struct {
	host    func() timeline.Instant
	publish func(timeline.Steady) // may be nil
	path    string                // "" for a node that has no folder
	// stoppedBy is the latest time that the node's last process can have reached.
	stoppedBy time.Time
	askedAt   time.Duration // when the members last were; only compareTime uses it

	mu     sync.Mutex
	steady timeline.Steady
}

// newTimekeeper goes on from the time that the node's last process has saved, if that can be read.
func newTimekeeper(host func() timeline.Instant, publish func(timeline.Steady), dir string) *timekeeper {
	k := &timekeeper{host: host, publish: publish}
	if dir != "" {
		k.path = filepath.Join(dir, TimeFile)
	}
	var saved savedTime
	text, _ := os.ReadFile(k.path) // without it, the node takes the members' time
	isSaved := json.Unmarshal(text, &saved) == nil && !saved.Time.IsZero() && saved.Assumed >= 0
	k.stoppedBy = saved.Time.Add(saveTimeEvery + timeline.MaxSlewed)
	k.change(func(_ timeline.Steady, host timeline.Instant) timeline.Steady {
		boot, uptime := timeline.Boot()
		switch {
		case !isSaved:
			return timeline.NewSteady(host)
		case boot != "" && boot == saved.Boot && uptime >= saved.Uptime:
			return timeline.Steady{Basis: timeline.Agreed, Time: saved.Time, Mono: host.Mono - (uptime - saved.Uptime), Assumed: saved.Assumed}.Hear(host)
		}
		return timeline.Steady{Basis: timeline.AtLeast, Time: saved.Time, Mono: host.Mono, Assumed: saved.Assumed}
	})
	return k
}

func (k *timekeeper) change(next func(timeline.Steady, timeline.Instant) timeline.Steady) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.steady = next(k.steady, k.host())
	if k.publish != nil {
		k.publish(k.steady)
	}
}

func (k *timekeeper) read() (timeline.Steady, timeline.Instant) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.steady, k.host()
}

func (k *timekeeper) now() timeline.Instant {
	steady, host := k.read()
	return steady.Read(host)
}

func (k *timekeeper) certain() time.Time {
	steady, host := k.read()
	return steady.Certain(host)
}

// vouchesFor reports whether the node's agreed time and its host's clock both bear a time out.
func (k *timekeeper) vouchesFor(now time.Time) bool {
	steady, host := k.read()
	return steady.Basis == timeline.Agreed && max(steady.Step(host).Abs(), now.Sub(host.Wall).Abs()) <= timeline.MaxSlewed
}

func (k *timekeeper) status() (status TimeStatus) {
	steady, host := k.read()
	if step := steady.Step(host); step.Abs() > timeline.MaxSlewed {
		status.Step, status.Booted = step, steady.Basis == timeline.AtLeast
	}
	if steady.Assumed > assumedWorthTelling {
		status.Assumed = steady.Assumed
	}
	return status
}

// confirm is Steady.Confirm.
func (k *timekeeper) confirm(outside time.Time, margin time.Duration) (agrees bool) {
	k.change(func(s timeline.Steady, host timeline.Instant) timeline.Steady {
		s, agrees = s.Confirm(host, outside, margin)
		return s
	})
	return agrees
}

// hearAired takes the end of a slot that has media. One that may be from before the boot shows nothing, and nor does a gap.
func (k *timekeeper) hearAired(end time.Time, maxSkew time.Duration) {
	if end.After(k.stoppedBy) {
		k.change(func(s timeline.Steady, host timeline.Instant) timeline.Steady {
			return s.HearSource(host, end, maxSkew)
		})
	}
}

// keepSaving saves an agreed time now and then, and soon after it has moved.
func (k *timekeeper) keepSaving(ctx context.Context) {
	var last timeline.Steady
	timeline.Every(ctx, choresEvery, func() {
		steady, host := k.read()
		now := steady.Read(host).Wall
		hasMoved := now.Sub(last.Read(host).Wall).Abs() >= time.Second || last.Assumed != steady.Assumed
		isFresh := last.Basis == timeline.Agreed && host.Mono-last.Mono < saveTimeEvery && !hasMoved
		if k.path == "" || steady.Basis != timeline.Agreed || isFresh {
			return
		}
		saved := savedTime{Time: now, Assumed: steady.Assumed}
		saved.Boot, saved.Uptime = timeline.Boot()
		text, _ := json.Marshal(saved)
		if errors.Is(disk.WriteFile(k.path, text, 0o600), fs.ErrNotExist) {
			return // an encoder has yet to make its folder
		}
		// After any other failure an older time is as safe, and the folder's other writers report it.
		last = timeline.Steady{Basis: timeline.Agreed, Time: now, Mono: host.Mono, Assumed: steady.Assumed}
	})
}

// keepTime compares the node's time with the members' until ctx ends.
func (n *Node) keepTime(ctx context.Context) {
	n.compareTime(ctx)
	var reported bool
	timeline.Every(ctx, compareTimeEvery, func() {
		n.compareTime(ctx)
		status := n.time.status()
		if status.Step != 0 && !reported {
			n.Log.Warn("this node does not follow its host's clock; set that right, or if it is, run `lockstep control confirm-time`", "ahead", status.Step.Round(time.Second))
		}
		reported = status.Step != 0
	})
}

// compareTime asks the members only while the node's time is in doubt, so a cluster with sound clocks makes no calls.
func (n *Node) compareTime(ctx context.Context) {
	var said []timeline.Said
	steady, asked := n.time.read()
	mayBeConfirmed := steady.Assumed > 0 && asked.Mono-n.time.askedAt >= askIfConfirmedEvery
	if steady.Basis != timeline.Agreed || steady.Step(asked).Abs() > stepWorthAsking || mayBeConfirmed {
		said, n.time.askedAt = n.askTimes(ctx, asked.Wall), asked.Mono
	}
	n.time.change(func(s timeline.Steady, host timeline.Instant) timeline.Steady {
		for i := range said {
			said[i].Time = said[i].Time.Add(host.Mono - asked.Mono) // a silent member, or a pause, may have made the answers old
		}
		return s.Hear(host, said...)
	})
}

// askTimes returns what the other members say. It stops at the first that proves the host's clock.
func (n *Node) askTimes(ctx context.Context, host time.Time) (all []timeline.Said) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, member := range MembersOf(n.known()) {
		asking.Go(func() {
			var said timeline.Said
			if member == n.Name || mtls.Call(ctx, n.client, http.MethodGet, "http://"+member+TimePath, nil, &said) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			all = append(all, said)
			if said.Basis == timeline.Agreed && said.Assumed == 0 && said.Time.Sub(host).Abs() <= timeline.MaxSlewed {
				cancel()
			}
		})
	}
	asking.Wait()
	return all
}

func (n *Node) serveTime(w http.ResponseWriter, _ *http.Request) {
	steady, host := n.time.read()
	mtls.Reply(w, steady.Say(host))
}

func (n *Node) serveTimeConfirmation(w http.ResponseWriter, r *http.Request) {
	var admins time.Time
	if !raftlog.Decode(w, r, maxTimeText, &admins) {
		return
	}
	if !n.time.confirm(admins, timeline.MaxSlewed) {
		off := n.time.host().Wall.Sub(admins).Round(time.Second)
		http.Error(w, fmt.Sprintf("its clock is %v from this machine's; set the one that is wrong", off.Abs()), http.StatusConflict)
		return
	}
	n.Log.Info("an admin has confirmed the host's clock")
	mtls.Reply(w, struct{}{})
}

// ConfirmTime tells each member that its host's clock is right, if that agrees with this machine's. Other nodes follow the
// members. It returns each member's refusal or failure, or nil.
func (o Observer) ConfirmTime(ctx context.Context) map[string]error {
	results := map[string]error{}
	for _, member := range MembersOf(o.known()) {
		asking, cancel := context.WithTimeout(ctx, syncTimeout)
		results[member] = raftlog.CallJSON(asking, o.client, member, TimePath, time.Now(), &struct{}{})
		cancel()
	}
	return results
}
