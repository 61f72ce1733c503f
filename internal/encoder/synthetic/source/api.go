package source

import (
	"time"

	"lockstep/internal/plan/config"
)

// The control endpoint takes an operator's credential:
//
//	POST /faults             a Fault; answers with its Applied
//	POST /cues               a Cue; answers with its Cued
//	GET  /record?since=T     the Record of what changed at or after T (RFC 3339); all of it by default
//
// All are JSON, with durations in nanoseconds.

// Action is what a Fault does.
type Action string

// Actions on the path to a site. Each lasts For.
const (
	Drop   Action = "drop"   // withhold frames; from every site, that is a silent source
	Black  Action = "black"  // send black pictures in place of the programme's
	Late   Action = "late"   // hold frames back By longer
	Double Action = "double" // send each frame again By later
	Wild   Action = "wild"   // send each frame again with its timestamp moved By; one frame if For is 0
	Shift  Action = "shift"  // move timestamps By, less than half a frame, off the grid
)

// Actions on a channel's clock, which all sites and tracks share. Their effect stays.
const (
	Jump  Action = "jump"  // step the clock By: forwards skips frames, backwards repeats them
	Drift Action = "drift" // run PPM millionths fast, or slow if negative, until the next Drift
)

// Fault is a disturbance that starts when the source receives it.
type Fault struct {
	Action   Action        `json:"action"`
	Sites    []string      `json:"sites,omitempty"`    // all if empty
	Channels []string      `json:"channels,omitempty"` // all if empty
	Kind     config.Kind   `json:"kind,omitempty"`     // video and audio if empty
	For      time.Duration `json:"for,omitempty"`
	By       time.Duration `json:"by,omitempty"`
	PPM      int64         `json:"ppm,omitempty"`
}

// Applied says that a Fault covers the frames that are due in [From, To), by the source host's clock.
type Applied struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Fate is what became of frames that did not reach a site in the ordinary way.
type Fate string

// The fates of a frame.
const (
	Withheld   Fate = "withheld"   // not sent: a Drop, a drop-out or random loss
	Delayed    Fate = "delayed"    // sent up to By later than the site's delay and jitter allow
	Blackened  Fate = "black"      // sent in time, as a black picture
	Skipped    Fate = "skipped"    // passed over by a Jump, or while the source could not run
	Unreceived Fate = "unreceived" // sent, but the site's receipts show that the network has lost these or their neighbours
)

// Range is the frames [From, To) of one track's own grid, on their way to one site. After a
// backward Jump the same frames come round again, and may then have another fate.
type Range struct {
	Channel string        `json:"channel"`
	Track   string        `json:"track"`
	Site    string        `json:"site"`
	From    int64         `json:"from"`
	To      int64         `json:"to"`
	Fate    Fate          `json:"fate"`
	By      time.Duration `json:"by,omitempty"`
}

// Holdup says that the source itself ran late. Any channel's frames for the site that were due in [From, To) left up to By late.
// Ranges would say the same in so many words that a large source, once late, could never catch up.
type Holdup struct {
	Site string        `json:"site"`
	From time.Time     `json:"from"`
	To   time.Time     `json:"to"`
	By   time.Duration `json:"by"`
	// Share, if a shard ran late, names its entry of Record.Shares. Only those channels were held up.
	Share string `json:"share,omitempty"`
}

// Overflow says that an encoder's socket had no room for some datagrams. They held frames of its Channels that were due in [From, To).
type Overflow struct {
	Site      string    `json:"site"`
	Encoder   string    `json:"encoder"`
	Channels  []string  `json:"channels"`
	From      time.Time `json:"from"`
	To        time.Time `json:"to"`
	Datagrams int64     `json:"datagrams"`
}

// ClockChange says that from host time At on, a channel's clock reads
// t + Ahead + (t − At) × PPM / 1,000,000 at host time t. With no change it reads t.
type ClockChange struct {
	Channel string        `json:"channel"`
	At      time.Time     `json:"at"`
	Ahead   time.Duration `json:"ahead"`
	PPM     int64         `json:"ppm"`
}

// Record is the account of one run of the source. A frame leaves when its channel's clock reads the
// frame's own time. Every frame that was due in [Started, Through] and is in no Range or Holdup was sent to
// every site, to arrive within that site's delay and jitter. Either may grow in a later Record.
type Record struct {
	Now     time.Time     `json:"now"` // the host's clock as it answers, for observers on other hosts
	Started time.Time     `json:"started"`
	Through time.Time     `json:"through"`
	Ranges  []Range       `json:"ranges"`
	Holdups []Holdup      `json:"holdups,omitempty"`
	Clocks  []ClockChange `json:"clocks"` // all of them, oldest first

	Overflows []Overflow `json:"overflows,omitempty"`
	// Shares has the channels that a shard feeds at a site, for each that a Holdup names.
	Shares map[string][]string `json:"shares,omitempty"`

	// The record is bounded. Ranges that last changed before Forgotten may be missing.
	Forgotten time.Time `json:"forgotten,omitzero"`
}
