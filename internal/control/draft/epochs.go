package draft

import (
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// The epoch that a channel is dealt is written into its keys, so whatever copies a channel copies that too.

const epochKey = "epoch"

// dealEpochs gives one to each new channel that leaves it to the cluster.
func (d *Draft) dealEpochs(edits []*edit, nodes *config.Topology) (err error) {
	var channels []*config.Channel
	for _, e := range edits {
		if e.was == nil && e.is != nil && e.is.LeavesEpoch && e.next.Stage == state.Active {
			channels, d.dealt = append(channels, e.is), append(d.dealt, e.is.Name)
		}
	}
	if len(channels) == 0 {
		return nil
	}
	var epochs map[string]time.Time
	d.Loads.Look(d.now, func(r *load.Room) { epochs = r.Bursts.Deal(nodes.Nodes(), channels, d.now) })
	for _, e := range edits {
		if epoch, isDealt := epochs[e.next.Name]; isDealt && err == nil {
			err = d.giveEpoch(e, epoch, nodes)
		}
	}
	return err
}

func (d *Draft) giveEpoch(e *edit, epoch time.Time, nodes *config.Topology) (err error) {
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
	if epoch := own.Keys()[epochKey]; keys[epochKey] == nil && epoch != nil && err == nil && nodes.Nodes().SpreadEpochs {
		keys[epochKey] = epoch
	}
}

// Abandon gives back what a draft holds that will not be reserved.
func (d *Draft) Abandon() { d.Loads.Release(d.now, d.dealt...) }
