// Package audit is what an operator does to an archive: verify, repair, salvage and confirm.
package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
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
	Region    string        `json:"region"`
	Channel   string        `json:"channel"`
	From      timeline.Slot `json:"from"` // the archive claims the slots [From, To)
	To        timeline.Slot `json:"to"`
	GapSlots  int64         `json:"gap_slots"`     // with a gap on any track
	Lost      int64         `json:"lost"`          // segments that were given up
	TakenDown int64         `json:"taken_down"`    // segments that have been erased
	Late      int64         `json:"late_copies"`   // segments of gaps
	HeldSlots int64         `json:"held_slots"`    // that holds keep before From
	Earlier   int64         `json:"earlier_slots"` // others that it has before From
	Objects   int64         `json:"objects"`
	Bytes     int64         `json:"bytes"`
	Findings  []Finding     `json:"findings"`

	Uncompared string `json:"uncompared,omitempty"` // why some region's archive could not be compared with this one
	// NoCatalog is why no packager gave the catalog. What is missing may then have expired.
	NoCatalog string `json:"no_catalog,omitempty"`
	// Departed names the regions that have left the plan, and alone keep some of the channel.
	Departed []string `json:"departed,omitempty"`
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

// Summary says in one line what the archive has of the channel.
func (r Report) Summary(ch *config.Channel) string {
	if len(r.Departed) > 0 {
		return r.ownSummary(ch) + "; " + Departed(r.Departed)
	}
	return r.ownSummary(ch)
}

func (r Report) ownSummary(ch *config.Channel) string {
	at := func(slot timeline.Slot) string { return ch.Start(slot).UTC().Format(time.RFC3339Nano) }
	extent := at(r.From) + " to " + at(r.To)
	switch {
	case r.From != r.To:
	case r.HeldSlots+r.Earlier > 0:
		extent = "expired up to " + at(r.From) + " but for what follows"
	case r.From > ch.First:
		return "all up to " + at(r.From) + " has expired"
	default:
		return "nothing is recorded"
	}
	summary := fmt.Sprintf("%s, %d objects, %s, %d slots with a gap", extent, r.Objects, humanize.IBytes(uint64(r.Bytes)), r.GapSlots)
	if r.Late > 0 {
		summary += fmt.Sprintf(", %d late copies", r.Late)
	}
	return summary
}

// Credentials is how an operator proves who asks, and for which cluster.
type Credentials interface {
	reader.Credentials
	ClusterID() string
}

// Verifier reads every byte of a region's archive. It may run while packagers record and delete.
type Verifier struct {
	cluster       *config.Cluster
	creds         Credentials
	store         blob.Store
	own           *reader.Reader
	others        reader.Set
	lowWatermarks *lowWatermarks
	repair        bool
	takedowns     config.Takedowns // that the archive, a store or another region knows of
	silent        sync.Map         // the packagers that have not answered for their copies

	// Rescued counts the segments that Salvage has found only at packagers.
	Rescued int
}

// NewVerifier returns a Verifier, unless the archive is somebody else's. Without repair it writes nothing.
func NewVerifier(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials, repair bool) (*Verifier, error) {
	store, _, err := openClaimed(ctx, cluster, region, creds)
	if err != nil && (repair || !errors.Is(err, errUnclaimed)) {
		return nil, err
	}
	own := &reader.Reader{Reader: store, Region: region.Name}
	if err != nil && !slices.ContainsFunc(cluster.Channels, func(ch *config.Channel) bool {
		_, found, err := own.Last(ctx, object.Indexes(ch), object.MaxSlot)
		return found || err != nil
	}) {
		return nil, fmt.Errorf("it is empty, as when a disk is not mounted: %w", err)
	}
	takedowns, err := ownership.Takedowns(ctx, store)
	if err != nil {
		return nil, err
	}
	others := reader.Others(cluster, region.Name, "", creds)
	takedowns = takedowns.With(TakedownsElsewhere(ctx, cluster, others, creds)...)
	return &Verifier{
		takedowns: takedowns, cluster: cluster, creds: creds, store: store, repair: repair,
		own: own, others: others, lowWatermarks: &lowWatermarks{cluster: cluster, creds: creds},
	}, nil
}

// audit is the verification of one channel.
type audit struct {
	*Verifier
	Report
	ch         *config.Channel
	peers      reader.Set // the other regions that answer
	checked    map[outcome.InitName]bool
	oldestInit map[int]outcome.Digest // by track
	lacked     map[late.Name]bool     // the late copies that were not listed here
	rules      rules
}

// Verify reads all that the region owes of a channel, and whatever else it has, and compares that with the other
// regions'. An error means that the archive could not be read, which says nothing about what is in it.
func (v *Verifier) Verify(ctx context.Context, ch *config.Channel) (Report, error) {
	rules, err := v.rulesOf(ctx, ch)
	if err != nil {
		return Report{}, err
	}
	a := &audit{
		Verifier: v, ch: ch, rules: rules, checked: map[outcome.InitName]bool{}, oldestInit: map[int]outcome.Digest{}, lacked: map[late.Name]bool{},
		Report: Report{Region: v.own.Region, Channel: ch.Name},
	}
	a.Departed = rules.departed(reconcile.Grid{Channel: ch, Span: v.cluster.ArchiveSpan}, ch.First, ch.End)
	if rules.guessed != nil {
		a.NoCatalog = rules.guessed.Error()
	}
	due := max(a.dueEnd(ctx), rules.due) // first, so that recording has all the time that verifying takes
	newest, found, err := v.own.Last(ctx, object.Indexes(ch), object.MaxSlot)
	for a.To = rules.from; found && err == nil && a.To <= newest; {
		a.To, err = a.next(ctx, a.To, newest)
		a.To = max(a.To, a.rules.from)
	}
	if found && err == nil && newest < a.rules.from { // a run of gaps may reach in from there
		last, _ := v.own.IndexAt(ctx, ch, newest) // verifyEarlier reports damage
		if last != nil {
			a.To = max(a.To, last.To)
		}
	}
	a.From = max(rules.from, a.rules.from)
	if err == nil {
		err = errors.Join(a.verifyHeld(ctx), a.verifyEarlier(ctx), a.verifyLate(ctx))
	}
	if err == nil {
		err = a.verifyEnd(ctx)
	}
	if err == nil && a.To < due && a.rules.owed.Overlaps(a.To, due) {
		a.Findings = append(a.Findings, Finding{
			Key: object.Indexes(ch).Key(a.To), Problem: fmt.Sprintf("slots %d to %d should be recorded by now, and are not here", a.To, due),
			Obstacle: "the region's packagers copy them if a store or region has them; see lockstep status",
		})
	}
	return a.Report, err
}

// next checks the index over a slot that is owed, and all that it refers to. It returns where to go on.
func (a *audit) next(ctx context.Context, from, newest timeline.Slot) (timeline.Slot, error) {
	x, problem := a.own.IndexFrom(ctx, a.ch, from)
	var obstacle error
	switch {
	case errors.Is(problem, blob.ErrNotFound) && !a.stillOwes(ctx, from):
		return object.SpanEnd(a.ch, a.cluster.ArchiveSpan, from, 1), nil
	case reader.NeedsRewrite(problem):
		x, obstacle = a.recoverIndex(ctx, from)
	case problem != nil:
		return from, problem
	}
	if x != nil {
		return x.To, a.index(ctx, x, problem)
	}

	next, err := a.following(ctx, from, newest)
	if err != nil {
		return from, err
	}
	return next, a.judge(object.Indexes(a.ch).Key(from), fmt.Errorf("slots %d to %d: %w", from, next, problem), func() error { return obstacle })
}

// following returns the first span after a hole of which any region has something.
func (a *audit) following(ctx context.Context, hole, newest timeline.Slot) (timeline.Slot, error) {
	if hole >= newest {
		return hole + 1, nil
	}
	next, err := a.own.Following(ctx, a.ch, hole)
	theirs, silent := reader.Each(ctx, a.peers, func(ctx context.Context, s *reader.Reader) (timeline.Slot, error) {
		return s.Following(ctx, a.ch, hole)
	})
	if silent != nil {
		a.Uncompared = silent.Error()
	}
	for _, slot := range theirs {
		next = min(next, slot)
	}
	return min(next, newest), err
}

// index checks all that an index refers to. problem is what reading this archive's own copy of it gave.
func (a *audit) index(ctx context.Context, x *object.Index, problem error) error {
	for track := 0; track < x.Tracks(); track++ {
		if err := a.track(ctx, x, track); err != nil {
			return err
		}
	}
	for _, row := range x.Rows {
		if row.HasGap() {
			a.GapSlots += row.To - row.From
		}
	}
	key := object.Indexes(a.ch).Key(x.From)
	a.compare(ctx, key, x)
	return a.judge(key, problem, func() error { return blob.Write(ctx, a.store.Replace, key, x.Encode()) })
}

func (a *audit) track(ctx context.Context, x *object.Index, track int) error {
	t, key := x.Track(track), object.TrackKey(a.ch, track, x.From, x.To)
	if _, known := a.oldestInit[track]; !known && len(t.Segments) > 0 {
		a.oldestInit[track] = t.Segments[0].Init
	}
	for _, digest := range x.Inits(track) {
		name := outcome.InitName{Track: track, Digest: digest}
		if a.checked[name] {
			continue
		}
		a.checked[name] = true
		_, problem := a.own.Init(ctx, a.ch, track, digest)
		if errors.Is(problem, blob.ErrNotFound) && !a.rules.owed.Overlaps(x.From, x.To) {
			delete(a.checked, name)
			continue
		}
		if errors.Is(problem, blob.ErrNotFound) && !x.Names(track, digest) && a.rules.from > a.ch.First {
			if _, elsewhere := a.peers.Init(ctx, a.ch, track, digest); reader.Lacking(elsewhere) {
				continue // the track's first went with history that has been let go
			}
		}
		if err := a.judge(object.InitKey(a.ch, track, digest), problem, func() error { return a.repairInit(ctx, name) }); err != nil {
			return err
		}
	}
	if x.Blank() {
		return nil // it has no track objects
	}
	fillers, problem := a.readTrack(ctx, key, t)
	if len(fillers) > 0 && a.repair { // a backup, or an earlier release, may have left the mark out
		if err := ownership.MarkLost(ctx, a.store.Put, key); err != nil {
			return err
		}
	}
	for _, seg := range fillers {
		if problem != nil {
			break
		} else if _, err := a.fromAnywhere(ctx, x, track, seg); err == nil {
			problem = fmt.Errorf("%w: slot %d was given up, and is not lost", object.ErrDamaged, seg.Slot)
		} else {
			a.Lost++
		}
	}
	if errors.Is(problem, blob.ErrNotFound) && !a.stillOwes(ctx, x.From) {
		return nil
	}
	a.Bytes += t.Size
	return a.judge(key, problem, func() error { return a.repairTrack(ctx, x, track) })
}

// readTrack checks every byte of a track object, and returns the segments that have been given up.
func (a *audit) readTrack(ctx context.Context, key string, t object.Track) (fillers []object.Segment, err error) {
	body, err := a.store.Get(ctx, key, 0, t.Size+1)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	header, err := io.ReadAll(io.LimitReader(body, int64(len(t.Header))))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(header, t.Header) {
		return nil, fmt.Errorf("%w: its own index differs from the span's", object.ErrDamaged)
	}
	for _, seg := range t.Segments {
		switch _, err := seg.Take(body); {
		case errors.Is(err, object.ErrTakenDown):
			a.TakenDown++
		case errors.Is(err, object.ErrLost):
			fillers = append(fillers, seg)
		case err != nil:
			return nil, err
		case a.takedowns.Touch(a.ch, seg.Slot, seg.Slot+1):
			return nil, fmt.Errorf("%w: slot %d is taken down, and not yet erased", object.ErrDamaged, seg.Slot)
		}
	}
	extra, err := io.Copy(io.Discard, body)
	if extra > 0 {
		return nil, fmt.Errorf("%w: it goes on after its last segment", object.ErrDamaged)
	}
	return fillers, err
}

// judge counts an object that was read with the given result, and repairs it if that is allowed.
func (a *audit) judge(key string, problem error, repair func() error) error {
	a.Objects++
	if !reader.NeedsRewrite(problem) {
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
