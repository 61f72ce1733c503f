//go:build system

package players

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/packager/manifest"
	"lockstep/test/players/audience"
)

// How far into a slot viewers join. One who joins just before a slot is published polls at the worst time:
// see docs/players.md.
const (
	joinAt   = 800 * time.Millisecond
	joinLate = 1900 * time.Millisecond
)

// TestGaps puts every player at an exact distance from a gap. experiments/gapsignals measures more cases.
//
// At a gap the HLS players race through their variants, and one that is short of a processor loses
// that race. So no other test runs on its cores, and each page has one.
func TestGaps(t *testing.T) {
	all := audience.AllTracks
	defaults := atGaps
	withAdvice := []audience.Player{advised(audience.HLSJS), advised(audience.ShakaHLS), advised(audience.DashJS), advised(audience.ShakaDASH)}
	dash, sound, pictures := defaults[2:], []int{2}, []int{0, 1}
	browser := launch(t)
	var playing errgroup.Group
	playing.SetLimit(min(8, max(2, runtime.NumCPU())))
	play := func(into time.Duration, extra allowances, trials []trial) {
		for _, trial := range trials {
			trial.gap.Into = into
			for _, p := range trial.players {
				playing.Go(func() error { trial.run(t, browser, p, extra[p]); return nil })
			}
		}
	}
	threeSlots := trial{"across three slots", audience.Gap{Ahead: 2, Slots: 3, Tracks: all}, []audience.Player{audience.HLSJS, withAdvice[1], audience.DashJS, audience.ShakaDASH}}
	duringGap := trial{"joining during a gap", audience.Gap{Ahead: -6, Slots: 8, Tracks: all}, defaults}
	play(joinAt, nil, []trial{
		threeSlots,
		{"across a gap in the sound", audience.Gap{Ahead: 2, Slots: 1, Tracks: sound}, defaults},
		{"across a gap in the pictures", audience.Gap{Ahead: 2, Slots: 1, Tracks: pictures}, dash},
		{"across a gap in one rendition", audience.Gap{Ahead: 2, Slots: 1, Tracks: []int{0}}, dash},
		{"a recording with no sound for minutes", audience.Gap{Ahead: -70, Slots: 60, Lead: 6, Tracks: sound, Form: manifest.Recording}, withAdvice[2:]},
		{"a recording with no pictures for minutes", audience.Gap{Ahead: -70, Slots: 60, Lead: 6, Tracks: pictures, Form: manifest.Recording}, withAdvice[2:]},
		{"joining where players start", audience.Gap{Ahead: -2, Slots: 1, Tracks: all}, defaults},
		{"a gap at the window's start", audience.Gap{Ahead: -9, Slots: 3, Tracks: all}, defaults},
		{"across six slots", audience.Gap{Ahead: 2, Slots: 6, Tracks: all}, []audience.Player{audience.DashJS}},
		{"across eight slots", audience.Gap{Ahead: 2, Slots: 8, Tracks: all}, []audience.Player{audience.HLSJS, mendedShaka, audience.ShakaDASH}},
		duringGap,
		{"joining a silent channel", audience.Gap{Ahead: -14, Slots: 16, Tracks: all}, slices.Concat(withAdvice, dash)},
		{"a start-over that opens on a gap", audience.Gap{Ahead: -12, Slots: 2, Tracks: all, Form: manifest.Event}, defaults},
		{"a recording that opens on a gap", audience.Gap{Ahead: -12, Slots: 2, Tracks: all, Form: manifest.Recording}, defaults},
	})
	slot, second := audience.NewChannel().Duration(), allowance{stall: time.Second}
	// Once the window has overtaken Shaka, it moves in steps of its own.
	play(joinAt, allowances{audience.ShakaDASH: {stall: slot}}, []trial{
		{"across more than the window", audience.Gap{Ahead: 2, Slots: 15, Tracks: all}, dash},
	})
	// In a recording Shaka jumps half a second before a gap.
	play(joinAt, allowances{audience.ShakaDASH: {skip: earlyJump}}, []trial{
		{"a recording with no sound for a while", audience.Gap{Ahead: -12, Slots: 3, Lead: 6, Tracks: sound, Form: manifest.Recording}, dash},
		{"a recording with no pictures for a while", audience.Gap{Ahead: -12, Slots: 3, Lead: 6, Tracks: pictures, Form: manifest.Recording}, dash},
	})
	// After a late join dash.js waits a second longer.
	play(joinLate, allowances{audience.DashJS: second}, []trial{threeSlots, duringGap})
	// Shaka as released is exact with the advised settings. Without them it gets across, but its races may lose as much as docs/players.md states.
	racing := allowance{skip: time.Minute, lose: 10 * time.Second}
	play(joinAt, allowances{audience.ShakaHLS: racing}, []trial{{duringGap.name, duringGap.gap, []audience.Player{withAdvice[1], audience.ShakaHLS}}})
	// At this slot a change of variant makes Shaka fetch the segment before the gap again, which its third race needs.
	overdue := audience.Gap{At: 899721508, Ahead: 1, Slots: 1, Tracks: all, Overdue: 3 * time.Second}
	racing.stall = slot // it hears of the gap over a slot late
	play(joinAt, allowances{audience.ShakaHLS: racing, withAdvice[1]: {stall: slot, skip: earlyJump}}, []trial{
		{"a gap that is listed at its deadline", overdue, []audience.Player{withAdvice[1], audience.ShakaHLS}},
	})
	_ = playing.Wait() // trials report to t
}

type allowances map[audience.Player]allowance

type trial struct {
	name    string
	gap     audience.Gap
	players []audience.Player
}

func (c trial) run(t *testing.T, browser *audience.Browser, p audience.Player, extra allowance) {
	ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
	defer cancel()
	script := &audience.Script{Channel: audience.NewChannel(), Regions: 4}
	record, crossed, err := browser.Across(ctx, p, script, c.gap)
	e := record.Judge(audience.Rate)
	t.Logf("%-42s %-5v %-18s %v", c.name, c.gap.Into, p.Name, e)
	if err == nil {
		err = extra.crosses(e, script.Channel.Segment.Times(c.gap.Slots))
	}
	if err != nil || !crossed {
		t.Errorf("%s, %v into a slot, %s: got past the gap: %v; %v\n%s", c.name, c.gap.Into, p.Name, crossed, err, strings.Join(record.Log, "\n"))
	}
}
