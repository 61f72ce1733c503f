package controlnode

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
)

const (
	// lookEvery is how often a node looks whether its own file has changed. A change must hold still from one look to the next, with no writer.
	lookEvery = 250 * time.Millisecond
	// askAppliedEvery is how often it asks whether that file's plan has been applied, until it has.
	askAppliedEvery = 2 * time.Second
	// appliedFile has the digest of the last plan of the node's own file that is known to be no edit. Members forget old files.
	appliedFile = "applied-plan"
)

// ownFile is what a node knows of its own cluster file. It obeys the host's settings in that, and never the plan.
type ownFile struct {
	// After the start only keepReadingFile uses these.
	read      os.FileInfo
	digest    string // of the plan, until that is known to be no edit
	inherited string // the digest of a plan that the release before has judged
	askedAt   time.Time

	trouble atomic.Pointer[error]
}

// complaint says why the file is not in use as it stands, if it is not.
func (f *ownFile) complaint() error { return *f.trouble.Load() }

// readFile returns the nodes of the node's own file, with the host's settings. A mistake in its channels does not stop it.
func (n *Node) readFile() (*config.Cluster, error) {
	f, dir := &n.ownFile, filepath.Dir(n.File)
	f.read, f.digest, f.askedAt = n.look(), "", time.Time{}
	text, err := config.ReadFile(n.File)
	if err != nil {
		f.read = nil // the cause may pass with no change to the file
		return nil, err
	}
	host, err := config.ParseNodes(text, dir)
	if err == nil {
		_, err = host.Node(n.Role, n.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.File, err)
	}
	file, _, err := document.Split(text, dir)
	if err != nil {
		err = fmt.Errorf("%s: %w", n.File, err)
	} else if !api.IsExport(text, file) {
		f.digest = draft.PlanDigest(file)
	}
	f.trouble.Store(&err)
	return host, nil
}

func (n *Node) look() os.FileInfo {
	info, _ := os.Stat(n.File) // whoever reads it reports why
	return info
}

func sameFile(a, b os.FileInfo) bool {
	return a != nil && b != nil && os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// keepReadingFile follows the host's settings until ctx ends.
func (n *Node) keepReadingFile(ctx context.Context) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for seen := n.ownFile.read; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.Reload:
			n.rereadFile()
		case <-ticker.C:
			info := n.look()
			if !sameFile(info, n.ownFile.read) && (info == nil || sameFile(info, seen)) && !disk.HasWriter(n.File) {
				n.rereadFile()
			}
			seen = info
		}
		n.checkApplied(ctx)
	}
}

func (n *Node) rereadFile() {
	host, err := n.readFile()
	if err != nil {
		n.complainOfFile(err)
		return
	}
	n.changing.Lock()
	defer n.changing.Unlock()
	before, p := n.host.Swap(host), n.plan.Load()
	if p == nil || p.inherited || bytes.Equal(config.Marshal(before), config.Marshal(host)) {
		return
	}
	next := *p
	next.cluster = n.share.Cluster(host)
	n.follow(&next, nil)
	n.Log.Info("read this host's settings again", "path", n.File)
}

func (n *Node) complainOfFile(err error) {
	before := *n.ownFile.trouble.Swap(&err)
	if before == nil || before.Error() != err.Error() {
		n.Log.Error("this node's own cluster file is not in use as it stands", "cause", err)
	}
}

// checkApplied complains of a file whose plan was never applied. Whoever edited it expects a change that will not come.
func (n *Node) checkApplied(ctx context.Context) {
	f, note := &n.ownFile, filepath.Join(n.self.Data, appliedFile)
	applied := n.AwaitsImport() || f.digest == f.inherited // the release before has judged it
	if f.digest == "" || time.Since(f.askedAt) < askAppliedEvery || !applied && !n.follower.Status().Current {
		return
	}
	f.askedAt = time.Now()
	noted, _ := os.ReadFile(note) // without it the members are asked
	if n.self.Data != "" && string(noted) == f.digest {
		f.digest = ""
		return
	}
	if !applied {
		var err error
		applied, err = n.wasApplied(ctx, n.membersToAsk(), f.digest)
		if err != nil {
			return
		}
	}
	if !applied {
		n.complainOfFile(fmt.Errorf("the plan in %s has been edited, and no node obeys that; use `lockstep apply`", n.File))
		return
	}
	if n.self.Data != "" {
		_ = disk.WriteFile(note, []byte(f.digest), 0o600) // as above
	}
	f.digest = ""
	f.trouble.Store(new(error))
}

func (n *peers) wasApplied(ctx context.Context, members []string, digest string) (applied bool, err error) {
	body, err := n.getFrom(ctx, members, appliedPath+"?digest="+digest, callTimeout)
	if err == nil {
		err = json.Unmarshal(body, &applied)
	}
	return applied, err
}

func (m *member) serveApplied(w http.ResponseWriter, r *http.Request) {
	if !m.Current() || m.state.Topology() == nil {
		reply(w, nil, raftlog.ErrNoQuorum)
		return
	}
	mtls.Reply(w, m.state.WasApplied(r.URL.Query().Get("digest")))
}
