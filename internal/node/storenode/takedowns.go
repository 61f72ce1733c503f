package storenode

import (
	"context"
	"net/http"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
)

// withheld refuses a copy that has been taken down. Other stores still get it, so that voting
// knows nothing of takedowns: they withhold it too, and free it once it is decided.
func (n *node) withheld(r *http.Request, ref store.Ref) error {
	if n.config.Takedowns().Touch(ref.Channel, ref.Slot, ref.Slot+1) && pki.Peer(r).Role != pki.Store {
		return refuse(http.StatusGone, "slot %d has been taken down", ref.Slot)
	}
	return nil
}

// keepForsaking frees what has been taken down, and logs when the last of each takedown has gone.
func (n *node) keepForsaking(ctx context.Context) {
	heard, erased, mustEndFile := map[config.Takedown]bool{}, map[config.Takedown]bool{}, false
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		channels := n.lineup.Load().channels
		for _, t := range n.config.Takedowns() {
			ch, ok := channels[t.Channel]
			if !ok { // the channel may have left the store, and its freed copies may lie in the open file
				mustEndFile, heard[t] = mustEndFile || !heard[t], true
				continue
			}
			left := 0
			n.voter.current().tell(func(core *store.Store, now timeline.Instant) { left, ok = core.Forsake(t, now) })
			done, begun := erased[t]
			if from, to := t.Slots(ch.Channel); ok && !begun {
				erased[t], mustEndFile = false, true
			} else if ok && left == 0 && !done && !mustEndFile {
				erased[t] = true
				n.log.Info("freed the last copies of a takedown", "channel", ch.Name, "from", ch.Start(from).UTC(), "to", ch.Start(to).UTC())
			}
		}
		if mustEndFile && !n.media.Space().Urgent() { // it wastes the rest of that file
			mustEndFile = false
			n.media.EndFile()
		}
	})
}
