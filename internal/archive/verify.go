package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// Finding is one object that is missing or damaged.
type Finding struct {
	Key      string `json:"key"`
	Problem  string `json:"problem"`
	Repaired bool   `json:"repaired"`
	Obstacle string `json:"obstacle,omitempty"` // why a repair failed
}

// Report is what verifying one channel found.
type Report struct {
	Region   string        `json:"region"`
	Channel  string        `json:"channel"`
	From     timeline.Slot `json:"from"` // the archive claims the slots [From, To)
	To       timeline.Slot `json:"to"`
	GapSlots int64         `json:"gap_slots"` // with a gap on any track
	Lost     int64         `json:"lost"`      // segments that were given up
	Objects  int64         `json:"objects"`
	Bytes    int64         `json:"bytes"`
	Findings []Finding     `json:"findings"`
}

// Broken counts the findings that were not repaired.
func (r Report) Broken() (n int) {
	for _, f := range r.Findings {
		if !f.Repaired {
			n++
		}
	}
	return n
}

// Verifier reads every byte of a region's archive. It may run while packagers record and delete.
type Verifier struct {
	cluster *config.Cluster
	creds   Credentials
	store   blob.Store
	own     *shelf
	others  shelves
	repair  bool
}

// NewVerifier returns a Verifier. Without repair it writes nothing.
func NewVerifier(cluster *config.Cluster, region config.Region, creds Credentials, repair bool) (*Verifier, error) {
	if region.Archive.S3 == nil {
		// Or else an unmounted disk, or the wrong machine, would pass as an empty archive.
		if _, err := os.Stat(region.Archive.Dir); err != nil {
			return nil, fmt.Errorf("the archive is not on this machine, or nothing is recorded yet: %w", err)
		}
	}
	store, err := blob.Open(region.Archive)
	if err != nil {
		return nil, err
	}
	return &Verifier{
		cluster: cluster, creds: creds, store: store, repair: repair,
		own: &shelf{Reader: store, region: region.Name}, others: otherRegions(cluster, region.Name, "", creds),
	}, nil
}

// audit is the verification of one channel.
type audit struct {
	*Verifier
	Report
	ch      *config.Channel
	checked map[int]bool // tracks whose init segment has been read
}

// Verify follows a channel's chain from its oldest index to its newest. An error means that the
// archive could not be read, which says nothing about what is in it.
func (v *Verifier) Verify(ctx context.Context, ch *config.Channel) (Report, error) {
	oldest, err := v.own.oldest(ctx, ch)
	if err != nil {
		return Report{}, err
	}
	newest, found, err := v.own.last(ctx, object.Indexes(ch), object.MaxSlot)
	a := &audit{Verifier: v, ch: ch, checked: map[int]bool{}, Report: Report{Region: v.own.region, Channel: ch.Name, From: oldest, To: oldest}}
	for found && err == nil && a.To <= newest {
		if err = a.next(ctx, newest); errors.Is(err, ErrExpired) { // retention has overtaken the check
			if oldest, err = v.own.oldest(ctx, ch); err == nil {
				a.From, a.To = oldest, oldest
			}
		}
	}
	return a.Report, err
}

// next checks the index at a.To and all that it refers to, and moves past it.
func (a *audit) next(ctx context.Context, newest timeline.Slot) error {
	from := a.To
	x, problem := a.own.indexAt(ctx, a.ch, from)
	problem = a.own.explain(ctx, a.ch, from, problem)
	var obstacle error
	if isDamage(problem) {
		x, obstacle = a.recoverIndex(ctx, from)
	} else if problem != nil {
		return problem
	}
	if x == nil {
		next := from + 1
		if from < newest {
			var err error
			if next, err = a.own.following(ctx, a.ch, from, newest); err != nil {
				return err
			}
		}
		a.To = next
		return a.judge(object.Indexes(a.ch).Key(from), fmt.Errorf("slots %d to %d: %w", from, next, problem), func() error { return obstacle })
	}

	for track := 0; track < len(a.ch.Tracks) && !x.Blank(); track++ {
		if err := a.track(ctx, x, track); err != nil {
			return err
		}
	}
	for _, row := range x.Rows {
		if row.HasGap() {
			a.GapSlots += row.To - row.From
		}
	}
	a.To = x.To
	key := object.Indexes(a.ch).Key(from)
	return a.judge(key, problem, func() error { return writeSmall(ctx, a.store.Replace, key, x.Encode()) })
}

func (a *audit) track(ctx context.Context, x *object.Index, track int) error {
	t, key := x.Track(track), object.TrackKey(a.ch, track, x.From, x.To)
	if !a.checked[track] && len(t.Segments) > 0 {
		a.checked[track] = true
		_, problem := a.own.init(ctx, a.ch, track)
		if err := a.judge(object.InitKey(a.ch, track), problem, func() error { return a.repairInit(ctx, track) }); err != nil {
			return err
		}
	}
	a.Bytes += t.Size
	problem := a.own.explain(ctx, a.ch, x.From, a.readTrack(ctx, key, t))
	return a.judge(key, problem, func() error { return a.repairTrack(ctx, x, track) })
}

func (a *audit) readTrack(ctx context.Context, key string, t object.Track) error {
	body, err := a.store.Get(ctx, key, 0, t.Size+1)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	header, err := io.ReadAll(io.LimitReader(body, int64(len(t.Header))))
	if err != nil {
		return err
	}
	if !bytes.Equal(header, t.Header) {
		return fmt.Errorf("%w: its own index differs from the span's", object.ErrDamaged)
	}
	for _, seg := range t.Segments {
		if _, err := seg.Take(body); errors.Is(err, object.ErrLost) {
			a.Lost++
		} else if err != nil {
			return err
		}
	}
	extra, err := io.Copy(io.Discard, body)
	if extra > 0 {
		return fmt.Errorf("%w: it goes on after its last segment", object.ErrDamaged)
	}
	return err
}

func isDamage(err error) bool {
	return errors.Is(err, blob.ErrNotFound) || errors.Is(err, object.ErrDamaged)
}

// judge counts an object that was read with the given result, and repairs it if that is allowed.
func (a *audit) judge(key string, problem error, repair func() error) error {
	a.Objects++
	if !isDamage(problem) {
		return problem
	}
	finding := Finding{Key: key, Problem: problem.Error()}
	if a.repair {
		if err := repair(); err != nil {
			finding.Obstacle = err.Error()
		} else {
			finding.Repaired = true
		}
	}
	a.Findings = append(a.Findings, finding)
	return nil
}
