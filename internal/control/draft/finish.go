package draft

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// finishChannels validates every edit, and adds those that change something. old is nil for a plan's first entry.
func (d *Draft) finishChannels(old, next *config.Topology) error {
	var edits []*edit
	for _, key := range slices.Sorted(maps.Keys(d.edits)) {
		edits = append(edits, d.edits[key])
		err := d.readEdit(d.edits[key], old, next)
		if err != nil {
			return err
		}
	}
	if err := d.giveEpochs(edits, old, next); err != nil {
		return err
	}
	for _, e := range edits {
		err := d.putBackIfLost(e, next)
		if err == nil && old != nil {
			err = d.rebookOtherTracks(e, next)
		}
		if err == nil && old != nil {
			err = e.keepPushedFeeds(old, next)
		}
		if err == nil && old != nil {
			err = d.avoidUnfitNodes(e, next)
		}
		if err != nil {
			return err
		}
	}
	if old != nil {
		err := d.checkEdits(edits, old, next)
		if err != nil {
			return err
		}
	}
	for _, e := range edits {
		d.complete(e, old, next)
		d.keepEarlier(e)
		if old != nil && e.is != nil && e.next.Start.After(d.now) && losesFirstVoters(e, old, next) {
			return refuse(Mistake, "channel %s has yet to start, and needs two of the stores %v; delete it first", e.next.Name, e.next.FirstVoters)
		}
		if voters, loses := losesPresentVoters(e, old, next); loses && e.next.Start.After(d.now) {
			return refuse(Mistake, "channel %s has yet to start, and needs two of the stores %v; change one site at a time, or delete it first", e.next.Name, voters)
		}
		if e.record != nil && reflect.DeepEqual(*e.record, e.next) {
			continue
		}
		d.change.Channels = append(d.change.Channels, &e.next)
		d.noteChange(document.Channel, e.next.Name, e.before().Keys, e.next.Keys)
	}
	d.followPlan(edits, next.Nodes())
	if old == nil {
		return nil
	}
	return d.checkRecordsFit(edits)
}

// before returns the channel's record, or that of a deleted one.
func (e *edit) before() *state.Channel {
	if e.record == nil {
		return &state.Channel{Stage: state.Deleted}
	}
	return e.record
}

// readEdit parses the channel as it was and as it is to be.
func (d *Draft) readEdit(e *edit, old, next *config.Topology) (err error) {
	if e.record.Exists() {
		e.was, err = e.record.Read(old)
		if err != nil {
			return fmt.Errorf("this member cannot read channel %s: %w", e.record.Name, err)
		}
	}
	if e.next.Stage == state.Deleted {
		return nil
	}
	if e.was != nil {
		e.next.Assigned = e.next.Assigned.EndedBy(e.was.Moves, d.now)
	} else if e.before().Lost != nil {
		e.next.Assigned = e.record.Lost.Assigned
	}
	e.next.Ladders = document.Of(d.laddersOf(e.next.Keys.Keys(), e.record))
	e.is, err = e.next.Read(next)
	if err != nil {
		return d.channelMistake(e, err)
	}
	return nil
}

// channelMistake names the ladders that the plan has, where the parser knows only those that it was given.
func (d *Draft) channelMistake(e *edit, err error) error {
	ladders := e.next.Ladders.Keys()
	for _, name := range document.LaddersOf(e.next.Keys.Keys()) {
		tracks, edited := d.change.Ladders[name]
		switch {
		case ladders[name] != nil:
		case edited && tracks == "":
			return refuse(Conflict, "channel %s uses ladder %s", e.next.Name, name)
		default:
			return refuse(Mistake, "channel %s: ladder: there is no ladder %.80q; the plan has %.1000s", e.next.Name, name, fmt.Sprint(slices.Sorted(maps.Keys(d.state.Ladders()))))
		}
	}
	return mistake("channel "+e.next.Name, err)
}

func (d *Draft) checkEdits(edits []*edit, old, next *config.Topology) error {
	var were, are []*config.Channel
	var removals []config.Removal
	active, all := d.state.ChannelCount()
	for _, e := range edits {
		before := e.before()
		err := cmp.Or(d.checkDeletion(e), d.checkEncoderWaits(e), d.checkPictures(e), d.checkFeedKeys(e), d.checkTriggers(e), d.checkPush(e, next.Nodes()))
		if err != nil {
			return err
		}
		if e.was != nil {
			d.needAdmin(old.Nodes().AdminOnlyFor(e.was, e.is, d.now))
		} else {
			active, all = active+1, all+1
		}
		switch {
		case e.was == nil && (active > config.MaxChannels || all > MaxRecords):
			return refuse(Mistake, "a plan has at most %d active channels, and %d with those that are archived or deleted", config.MaxChannels, MaxRecords)
		case e.reports, old == next && e.onlyAssigns():
		case before.Stage == state.Active && e.next.Stage == state.Archived:
			// Only its stage changes.
		case e.restores():
			err = d.checkRestored(e, next)
		case old == next || before.Stage == state.Archived || e.next.Stage == state.Archived:
			err = next.CheckChannelChange(e.was, e.is, d.now, e.notice, before.Removals)
			if err == nil && e.was != nil && e.is != nil && before.Stage == state.Active {
				err = d.checkHoldings(next.With(e.was), next.With(e.is))
			}
		default:
			were, are, removals = appendSome(were, e.was), appendSome(are, e.is), append(removals, before.Removals...)
		}
		if err != nil {
			return mistake("", err)
		}
		d.inquire(e, old.Nodes(), next.Nodes())
		if e.was == nil && e.next.Stage == state.Archived {
			d.needAdmin(config.PutBack(e.next.Name))
		}
	}
	if err := d.checkPicturesFit(edits); err != nil {
		return err
	}
	if old != next {
		before, after := old.Unplaced(were), next.Unplaced(are)
		err := config.CheckChange(before, after, d.now, removals...)
		if err == nil {
			err = d.checkHoldings(before, after)
		}
		if err != nil {
			return mistake("", err)
		}
	}
	return d.checkPorts(slices.DeleteFunc(slices.Clone(edits), func(e *edit) bool { return e.reports }), old, next)
}

func appendSome(channels []*config.Channel, ch *config.Channel) []*config.Channel {
	if ch == nil {
		return channels
	}
	return append(channels, ch)
}

func (d *Draft) checkDeletion(e *edit) error {
	switch {
	case e.was == nil || e.is != nil || !d.hasStarted(e.was):
		return nil
	case e.record.Stage == state.Active && !slices.Contains(d.archivable(), e.was.Name):
		return refuse(Mistake, "channel %s: stores still hold it: give it an `end`, and delete it once its stage is %s", e.was.Name, state.Archived)
	case len(e.was.Holds) > 0:
		return refuse(Mistake, "channel %s has a hold; take that out first", e.was.Name)
	}
	return nil
}

// archivable is Archivable, worked out once. The leader archives those only at its next round, and a deletion need not wait for that.
func (d *Draft) archivable() []string {
	if d.mayArchive == nil {
		d.mayArchive = Archivable(d.state, d.now)
	}
	return d.mayArchive
}

func (d *Draft) hasStarted(ch *config.Channel) bool {
	return ch.First < ch.SlotFrom(ch.TimeAt(d.now).Add(config.MinNotice))
}

// complete fills in the parts of a record that follow from its keys.
func (d *Draft) complete(e *edit, old, next *config.Topology) {
	r, ch := &e.next, e.is
	if old != nil && !wasPutBack(e.before()) && !wasPutBack(r) && (ch == nil || e.was == nil || e.was.Fingerprint() != ch.Fingerprint()) {
		r.Removals = config.Removals(old.With(appendSome(nil, e.was)...), next.With(appendSome(nil, ch)...), d.now, r.Removals)
	}
	if ch == nil {
		d.keepRecording(e)
		return
	}
	// Stores take a channel with another fingerprint for a new one.
	if !r.Imported && e.was == nil || e.was != nil && e.was.Fingerprint() != ch.Fingerprint() && !wasPutBack(r) {
		r.FirstVoters, r.Created, r.Imported, r.Settled = next.FirstVoters(ch), 0, false, config.VoterSet{}
	}
	if e.changesBooking() {
		r.FirstVoters = d.votersAfterChange(e, old.Nodes())
	}
	if e.restores() {
		d.completeRestored(e)
	}
	e.noteFormerEnd()
	e.noteEndByClocks()
	r.Assigned, ch.Assigned = r.Assigned.WithinEndOf(ch), ch.Assigned.WithinEndOf(ch)
	r.BlackoutStarts = KeptBlackoutStarts(ch)
	d.keepCuts(e)
	r.Group, r.Start, r.End = config.GroupLabel(ch.LastGroup()), ch.Start(ch.First).UTC(), time.Time{}
	if r.AwaitsPushFrom = ch.AwaitsPushFrom; ch.End != config.Forever {
		r.End = ch.Start(ch.End).UTC()
	}
	if r.Stage == state.Archived {
		r.Tags, r.Cues, r.Assigned = nil, nil, config.Assignments{}
		return
	}
	d.noteFormer(e, old, next)
	r.Tags = tagsOf(r, ch, next)
}

func tagsOf(r *state.Channel, ch *config.Channel, nodes *config.Topology) []string {
	tags := []string{state.ActiveTag}
	for _, group := range ch.Groups() {
		tags = append(tags, state.GroupTag(config.GroupLabel(group)))
	}
	if ch.IsCutByCluster() {
		tags = append(tags, state.EncodersTag(config.GroupLabel(ch.Group)))
		if ch.Encoders != "" {
			tags = append(tags, state.EncodersTag(ch.Encoders))
		}
		for _, group := range state.EncoderGroups(r.Tags) { // an encoder that has had the channel may still hold its backlog
			tags = append(tags, state.EncodersTag(config.GroupLabel(group)))
		}
	}
	for site, name := range ch.Assigned.Encoders {
		if name != "" {
			tags = append(tags, state.EncodersTag(config.GroupLabel(nodes.Nodes().Encoder(outcome.Site(site), name).Group)))
		}
	}
	for _, f := range ch.Assigned.Former {
		tags = append(tags, state.FormerTag)
		if e := nodes.Nodes().Encoder(f.Site, f.Node); e != nil {
			tags = append(tags, state.EncodersTag(config.GroupLabel(e.Group)))
		}
	}
	if len(ch.Assigned.Stores) > 0 {
		tags = append(tags, state.AssignedTag)
	}
	if ch.FromSource() {
		tags = append(tags, state.SourceTag)
	}
	for _, ladder := range document.LaddersOf(r.Keys.Keys()) {
		tags = append(tags, state.LadderTag(ladder))
	}
	for _, port := range nodes.Nodes().FeedPorts(ch) {
		tags = append(tags, portTag(port))
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// losesFirstVoters reports whether an edit takes a channel away from the stores that would have to decide that.
// A reassignment does not: it is made only while two voters can decide it, and is tidied away long after.
func losesFirstVoters(e *edit, old, next *config.Topology) bool {
	hadThem := e.was == nil || e.record.FirstVoters != e.next.FirstVoters || keepsFirstVoters(e.next.FirstVoters, e.was, old)
	return hadThem && !e.onlyAssigns() && !keepsFirstVoters(e.next.FirstVoters, e.is, next)
}

// losesPresentVoters is losesFirstVoters for the stores that the plan has since given the first slot. They take over at once, however far off that is.
func losesPresentVoters(e *edit, old, next *config.Topology) (voters config.VoterSet, loses bool) {
	if e.was == nil || e.is == nil || e.onlyAssigns() || e.was.Fingerprint() != e.is.Fingerprint() {
		return voters, false
	}
	voters = old.FirstVoters(e.was)
	return voters, !keepsFirstVoters(voters, e.is, next)
}

// keepsFirstVoters reports whether two of the stores that a channel names still have it in their shares. They can replace the third.
// A channel that a recovery took from a file names none.
func keepsFirstVoters(voters config.VoterSet, ch *config.Channel, nodes *config.Topology) bool {
	gone := slices.DeleteFunc(voters[:], func(name string) bool {
		store := nodes.Nodes().Store(name)
		return name == "" || store != nil && slices.Contains(ch.Groups(), store.Group)
	})
	return len(gone) < outcome.Sites-1
}

// Digest stands for a document.
func Digest(d document.Document) string {
	sum := sha256.Sum256([]byte(d))
	return hex.EncodeToString(sum[:16])
}
