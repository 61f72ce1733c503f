package controlnode

// When all members start at once, every disk may be from a snapshot. Only an archive's image can then show that the log had gone further.

import (
	"context"
	"net/http"

	"lockstep/internal/archive/spread"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/transport/mtls"
)

const archivedPositionPath = Prefix + "archived-position"

func (n *Node) serveArchivedPosition(w http.ResponseWriter, r *http.Request) {
	at, err := n.archivedPosition(r.Context())
	reply(w, at, err)
}

// archivedPosition returns that of the newest image in a packager's archive, which is zero if there is none.
// A damaged one counts as none, since only a running log can replace it.
func (n *Node) archivedPosition(ctx context.Context) (chain.Position, error) {
	var image []byte
	var summary raftlog.Summary
	archive, err := spread.Open(n.ownArchive())
	if err == nil {
		image, err = newestImage(ctx, n.creds.ClusterID(), archive, func(key string, damage error) {
			n.Log.Warn("the archive's copy of the plan is damaged, so it cannot show whether the control members' disks are old", "key", key, "cause", damage)
		})
	}
	if image != nil {
		summary, err = raftlog.Summarize(image)
	}
	if summary.Cluster == "" && summary.At.Generation != n.follower.Status().Position.Generation {
		summary.At = chain.Position{} // it may be a former owner's
	}
	return summary.At, err
}

// askArchivedPosition implements raftlog.Options.AskArchive.
func (n *Node) askArchivedPosition(ctx context.Context, packager string) (at chain.Position, err error) {
	ctx, cancel := context.WithTimeout(ctx, imageTimeout)
	defer cancel()
	err = mtls.Call(ctx, n.client, http.MethodGet, "http://"+packager+archivedPositionPath, nil, &at)
	return at, err
}
