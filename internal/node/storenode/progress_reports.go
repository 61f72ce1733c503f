package storenode

import (
	"io"
	"net/http"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/uploads"
)

// serveProgressReports takes what one of the site's encoders says of its channels. The body is read and
// parsed outside the core's lock, which is then taken once for all of them. The replies take turns.
func (n *node) serveProgressReports(w http.ResponseWriter, r *http.Request) {
	lineup := n.lineup.Load()
	from := pki.Peer(r)
	if from.Place != lineup.site() {
		fail(w, r, refuse(http.StatusForbidden, "this certificate is for an encoder at %s; expected one at %s", from.Place, lineup.site()))
		return
	}
	all, err := readProgressReports(w, r)
	if err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected an encoder's statements: %w", err))
		return
	}
	// An encoder with another timing for a channel says nothing of ours. Its uploads are refused by name.
	channels, now := make([]*config.Channel, len(all)), timeline.Now()
	for i, sent := range all {
		if ch, ok := lineup.byID[sent.Channel]; ok && ch.fingerprint == sent.Fingerprint {
			ch.progressSource.Yield(ch.Channel, now)
			channels[i] = ch.Channel
		}
	}
	n.encoders.hear(from.Name, r.Header, lineup, all)
	l := n.voter.current()
	l.tell(func(core *store.Store, now timeline.Instant) {
		core.BeginPost(from.Name)
		for i, ch := range channels {
			if ch != nil {
				core.State(ch, store.Stated(from.Name, all[i]), now)
			}
		}
	})
	replies := make([]wire.Reply, 0, len(all))
	l.tellEach(len(channels), func(core *store.Store, i int, _ timeline.Instant) {
		if channels[i] == nil {
			return
		}
		if reply, some := core.Reply(channels[i]); some {
			core.AnswerAsks(channels[i], all[i].Asks, &reply)
			core.AnswerKept(channels[i], all[i].Kept, &reply)
			replies = append(replies, reply)
		}
	})
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(policy.ReplyTimeout))
	w.Header().Set(wire.VersionHeader, monitor.Version())
	w.Header().Set(uploads.Header, "1")
	_, _ = w.Write(wire.AppendReplies(nil, replies))
}

func readProgressReports(w http.ResponseWriter, r *http.Request) ([]wire.ProgressReport, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, wire.MaxProgressReportsSize))
	if err != nil {
		return nil, err
	}
	return wire.ParseProgressReports(body)
}
