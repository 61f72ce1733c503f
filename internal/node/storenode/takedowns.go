package storenode

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"lockstep/internal/control/takedown"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const maxSealBytes = 4 << 10

// serveSeal takes an operator's request for a takedown.
func (n *node) serveSeal(w http.ResponseWriter, r *http.Request) {
	var asked takedown.Request
	if err := json.NewDecoder(io.LimitReader(r.Body, maxSealBytes)).Decode(&asked); err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected {channel, from, to, confirmed} in JSON: %v", err))
	} else if err := n.seal(asked); err != nil {
		fail(w, r, err)
	} else {
		mtls.Reply(w, asked)
	}
}

func (n *node) seal(asked takedown.Request) error {
	ch, ok := n.lineup.Load().channels[asked.Channel]
	switch {
	case !ok:
		return refuse(http.StatusNotFound, "this store has no channel %.80q", asked.Channel)
	case !n.config.Confirmed():
		return refuse(http.StatusServiceUnavailable, "two sites do not confirm this store's cluster file, so it may have missed a hold")
	}
	var liveFrom timeline.Slot
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { liveFrom, ok = core.LiveFrom(ch.Channel) })
	if !ok {
		return refuse(http.StatusServiceUnavailable, "this store does not yet know where the channel's live window is")
	}
	if err := takedown.Check(ch.Channel, asked.Takedown, liveFrom); err != nil {
		return refusal{http.StatusConflict, err}
	}
	if !asked.Confirmed {
		return nil
	}
	if err := n.config.Seal(asked.Takedown); err != nil {
		return err
	}
	n.log.Warn("sealed an operator's takedown", "channel", ch.Name, "from", ch.Start(ch.Slots(asked.From)).UTC(), "to", ch.Start(ch.Slots(asked.To)).UTC())
	return nil
}

// withheld refuses a copy that has been taken down. Other stores still get it, so that voting and repair
// know nothing of takedowns: they withhold it too, and free it when this store does.
func (n *node) withheld(r *http.Request, ref store.Ref) error {
	if n.config.Takedowns().Touch(ref.Channel, ref.Slot, ref.Slot+1) && pki.Peer(r).Role != pki.Store {
		return refuse(http.StatusGone, "slot %d has been taken down", ref.Slot)
	}
	return nil
}

// keepForsaking frees what has been taken down as it expires, and logs when the last of each takedown has gone.
func (n *node) keepForsaking(ctx context.Context) {
	had := map[config.Takedown]bool{}
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		channels := n.lineup.Load().channels
		for _, t := range n.config.Takedowns() {
			ch, ok := channels[t.Channel]
			if !ok {
				continue
			}
			left := 0
			n.voter.current().tell(func(core *store.Store, now timeline.Instant) { left, ok = core.Forsake(t, now) })
			if from, to := t.Slots(ch.Channel); left > 0 {
				had[t] = true
			} else if ok && had[t] {
				delete(had, t)
				n.log.Info("freed the last copies of a takedown", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC())
			}
		}
	})
}
