package draft

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// The epoch that a channel is dealt is written into its keys, so whatever copies a channel copies that too. A file or a request
// still lacks it, so a channel that comes back from one must find its old epoch before it is dealt another.

const epochKey = "epoch"

// AskFingerprints returns those under which the archives have recorded each of some channels.
type AskFingerprints func(channels []string) map[string][]uint64

// giveEpochs settles the epoch of each new channel that names none. old is nil for a plan's first entry.
func (d *Draft) giveEpochs(edits []*edit, old, nodes *config.Topology) error {
	edits = slices.DeleteFunc(slices.Clone(edits), func(e *edit) bool {
		return e.was != nil || e.is == nil || e.next.Keys.Keys()[epochKey] != nil
	})
	recorded, epochs := d.recordedFingerprints(edits), map[string]time.Time{}
	var fresh []*config.Channel
	for _, e := range edits {
		epoch, isKnown := e.earlierEpoch(nodes, recorded[e.is.Name])
		isTooLate := old != nil && d.startHasPassed(e.is)
		switch {
		case isKnown && (e.is.LeavesEpoch || !epoch.Equal(e.is.Epoch)):
			epochs[e.is.Name] = epoch
		case e.is.LeavesEpoch && e.next.Stage == state.Active && !isTooLate:
			fresh = append(fresh, e.is)
		}
	}
	d.deal(fresh, nodes, epochs)
	for _, e := range edits {
		if epoch, isGiven := epochs[e.is.Name]; isGiven {
			if err := d.writeEpoch(e, epoch, nodes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Draft) startHasPassed(ch *config.Channel) bool { return ch.Start(ch.First).Before(d.now) }

func (d *Draft) recordedFingerprints(edits []*edit) map[string][]uint64 {
	var names []string
	for _, e := range edits {
		if e.is.LeavesEpoch && d.startHasPassed(e.is) {
			names = append(names, e.is.Name)
		}
	}
	if len(names) == 0 || d.AskFingerprints == nil {
		return nil
	}
	return d.AskFingerprints(names)
}

// earlierEpoch returns the epoch under which stores or archives may know the channel already.
func (e *edit) earlierEpoch(nodes *config.Topology, fingerprints []uint64) (time.Time, bool) {
	if e.restores() {
		lost, err := e.record.Lost.Read(nodes)
		if err == nil {
			return lost.Epoch, true
		}
	}
	for _, r := range e.next.Removals {
		fingerprints = append(fingerprints, r.Fingerprint)
	}
	if len(fingerprints) == 0 {
		return time.Time{}, false
	}
	return e.is.FindEpoch(fingerprints...)
}

// deal adds the epochs of channels that have had none. Those that take turns at one input get the same, or the
// last segment of one could overlap the first of the next.
func (d *Draft) deal(fresh []*config.Channel, nodes *config.Topology, epochs map[string]time.Time) {
	if len(fresh) == 0 {
		return
	}
	var leaders []*config.Channel
	follows, users := map[string]*config.Channel{}, map[config.FeedPort][]*config.Channel{}
	for _, ch := range fresh {
		if other := d.sharerOfInput(ch, nodes, users); other != nil {
			follows[ch.Name] = other
			continue
		}
		leaders, d.dealt = append(leaders, ch), append(d.dealt, ch.Name)
		for _, port := range nodes.Nodes().FeedPorts(ch) {
			users[port] = append(users[port], ch)
		}
	}
	d.Loads.Look(d.now, func(r *load.Room) { maps.Copy(epochs, r.Bursts.Deal(nodes.Nodes(), leaders, d.now)) })
	for name, other := range follows {
		epoch, isDealt := epochs[other.Name]
		if !isDealt {
			epoch = other.Epoch
		}
		epochs[name] = epoch
	}
}

// sharerOfInput returns a channel that cannot be on air together with a new one, and whose epoch that could be dealt, or nil.
// It adds the plan's channels to users as it needs them.
func (d *Draft) sharerOfInput(ch *config.Channel, nodes *config.Topology, users map[config.FeedPort][]*config.Channel) *config.Channel {
	for _, port := range nodes.Nodes().FeedPorts(ch) {
		if users[port] == nil {
			for _, record := range d.tagged(portTag(port)) {
				if other, err := record.Read(nodes); err == nil { // checkPorts reports any that cannot be read
					users[port] = append(users[port], other)
				}
			}
		}
		for _, other := range users[port] {
			if ch.TakesTurnsWith(other, port) && other.Epoch.Equal(ch.NthEpoch(other.NearestEpoch())) {
				return other
			}
		}
	}
	return nil
}

func (d *Draft) writeEpoch(e *edit, epoch time.Time, nodes *config.Topology) (err error) {
	keys := e.next.Keys.Keys()
	keys[epochKey] = timeText(epoch)
	if startsSoon := e.notice == StartNotice; startsSoon {
		joined := *e.is.Joined()
		joined.Epoch = epoch
		keys["start"] = timeText(joined.Start(joined.SlotFrom(d.now.Add(StartNotice))))
	}
	e.next.Keys = document.Of(keys)
	e.is, err = e.next.Read(nodes)
	if err != nil {
		return d.channelMistake(e, err)
	}
	return nil
}

// keepEpoch gives keys that leave the epoch out the one that the channel has.
func (d *Draft) keepEpoch(keys document.Keys, own document.Document) {
	nodes, err := d.nodes()
	if err != nil || keys[epochKey] != nil {
		return
	}
	was := own.Keys()
	isKept := nodes.Nodes().SpreadEpochs && was[epochKey] != nil || hasDealtEpoch(was)
	if isKept && !outgrowsEpoch(keys, was) {
		keys[epochKey] = was[epochKey]
	}
}

// dropOutgrownEpoch is for keys that were merged from the channel's own and a request that may name an epoch.
func dropOutgrownEpoch(keys, request document.Keys, own document.Document) {
	if request[epochKey] == nil && outgrowsEpoch(keys, own.Keys()) {
		delete(keys, epochKey)
	}
}

// outgrowsEpoch reports whether a channel with a dealt epoch is given an outside encoder or a feed's offset, which count from 1970.
func outgrowsEpoch(is, was document.Keys) bool {
	countsFrom1970 := func(keys document.Keys) bool {
		feed, _ := keys["feed"].(document.Keys)
		return document.Text(keys["external"]) == "true" || feed["offset"] != nil
	}
	return hasDealtEpoch(was) && countsFrom1970(is) && !countsFrom1970(was)
}

// hasDealtEpoch goes by the epoch alone, since the cluster may have stopped spreading them.
func hasDealtEpoch(keys document.Keys) bool {
	return strings.HasPrefix(document.Text(keys[epochKey]), "1970-01-01T00:00:")
}

// Abandon gives back what a draft holds that will not be reserved.
func (d *Draft) Abandon() { d.Loads.Release(d.now, d.dealt...) }
