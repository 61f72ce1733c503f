package api

import (
	"net/http"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/encoder/gateway"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Push tells a venue where to send. Each list has a URL for every site that takes pushes, in the plan's order.
type Push struct {
	RTMP  []string `json:"rtmp"`
	RTMPS []string `json:"rtmps"`
	SRT   []string `json:"srt"`
	Key   string   `json:"key"`
	// Sender is the push that arrives now, or else the last that the channel's encoders remember.
	Sender *gateway.Sender `json:"sender,omitempty"`
	// Backup is for the second input, if both are pushes.
	Backup *Push `json:"backup,omitempty"`
}

func (c *call) getPush() (reply, error) {
	return c.readChannel(func(record *state.Channel) (reply, error) {
		topology, err := c.state.Topology().Parsed()
		if err != nil {
			return reply{}, err
		}
		ch, err := record.Read(topology)
		if err != nil {
			return reply{}, err
		}
		if !ch.Feed.IsPushed() {
			return reply{}, failure{http.StatusNotFound, "channel " + ch.Name + " takes no push; give it `feed: {input: push}`"}
		}
		var answer *Push
		next := &answer
		for _, input := range ch.Feed.Pushes() {
			*next = c.pushTo(topology.Nodes(), ch, ch.Feed.KeyOf(input))
			next = &(*next).Backup
		}
		return reply{body: answer}, nil
	})
}

func (c *call) pushTo(nodes *config.Cluster, ch *config.Channel, key string) *Push {
	p := &Push{RTMP: []string{}, RTMPS: []string{}, SRT: []string{}, Key: key}
	for i, site := range nodes.Sites {
		if address := site.PushAddress(ch.Name); address != "" {
			p.RTMP = append(p.RTMP, config.PushURL("rtmp", address, key))
			p.RTMPS = append(p.RTMPS, config.PushURL("rtmps", address, key))
			p.SRT = append(p.SRT, config.PushURL("srt", address, key))
		}
		c.Loads.Look(c.now(), func(r *load.Room) {
			sender, known := r.Health(nodes.EncoderOf(outcome.Site(i), ch)).Senders[gateway.DigestOf(key)]
			if known && (p.Sender == nil || sender.Heard.After(p.Sender.Heard)) {
				p.Sender = &sender
			}
		})
	}
	return p
}

// rotateKey ends any push that has the old key.
func (c *call) rotateKey() (reply, error) {
	return c.changeChannel(new(int), func(d *draft.Draft) error {
		return d.PatchChannel(c.name(), document.Keys{"feed": document.Keys{"key": config.NewStreamKey()}})
	})
}
