package controlnode

// This file has what a packager's archive asks of the log, and the members' answers.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	barrierPath  = Prefix + "barrier"
	archivedPath = Prefix + "archived"

	// syncTimeout is for a barrier, and for the share to catch up with it.
	syncTimeout = 5 * time.Second
	syncPoll    = 20 * time.Millisecond
)

var errNotCurrent = errors.New("no control member with a quorum has been heard")

// CatalogOf returns the catalog if the share has a channel, and otherwise nil. A channel's record leaves the share with it,
// and without that its holds would be overlooked.
func (n *Node) CatalogOf(channel string) *catalog.State {
	p := n.plan.Load()
	if p.cluster.Channel(channel) == nil {
		return nil
	}
	return p.catalog
}

// Sync returns once the node's catalog has all that was committed before the call. Without a quorum it fails at once.
func (n *Node) Sync(ctx context.Context) error {
	_, err := n.syncs.Do(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, n.sync(ctx) })
	return err
}

func (n *Node) sync(ctx context.Context) error {
	if !n.follower.Status().Current {
		return errNotCurrent
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	body, err := n.getFromAny(ctx, barrierPath, callTimeout)
	if err != nil {
		return err
	}
	var committed uint64
	err = json.Unmarshal(body, &committed)
	for err == nil && n.plan.Load().catalogRevision < committed {
		timeline.Sleep(ctx, syncPoll)
		err = ctx.Err()
	}
	return err
}

// serveBarrier answers with the revision of the catalog. A barrier is an entry, so packagers that ask together share one.
func (m *member) serveBarrier(w http.ResponseWriter, r *http.Request) {
	revision, err := m.barriers.Do(r.Context(), func(ctx context.Context) (uint64, error) {
		err := m.Barrier(ctx)
		return m.state.CatalogRevision(), err
	})
	reply(w, revision, err)
}

// ArchivedChannels asks a member what has changed among the archived channels that this packager owns.
func (n *Node) ArchivedChannels(ctx context.Context, since catalog.Cursor) (changes catalog.ArchivedChannels, err error) {
	if !n.follower.Status().Current {
		return changes, errNotCurrent
	}
	body, err := n.getFromAny(ctx, fmt.Sprintf("%s?generation=%d&revision=%d", archivedPath, since.Generation, since.Revision), shareTimeout)
	if err == nil {
		err = json.Unmarshal(body, &changes)
	}
	return changes, err
}

func (m *member) serveArchived(w http.ResponseWriter, r *http.Request) {
	if !m.Current() {
		reply(w, nil, raftlog.ErrNoQuorum)
		return
	}
	var since catalog.Cursor // what cannot be parsed asks for the whole list
	since.Generation, _ = strconv.ParseUint(r.FormValue("generation"), 10, 64)
	since.Revision, _ = strconv.ParseUint(r.FormValue("revision"), 10, 64)
	mtls.Reply(w, m.state.ArchivedChannels(pki.Peer(r).Name, since))
}

// Find asks a member for any channel, and a catalog that has its rules. The channel is nil if there is none of that name.
// The catalog is no older than the node's own, so after Sync it is up to date.
func (n *Node) Find(ctx context.Context, name string) (*config.Channel, *catalog.State, error) {
	own := n.plan.Load()
	found, err := n.Lookup(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	record := found.Channels[state.ChannelKey(name)]
	if record == nil {
		return nil, nil, nil
	}
	if own.topology == nil || found.CatalogRevision < own.catalogRevision {
		return nil, nil, errNotCurrent
	}
	nodes, err := own.topology.Parsed()
	if err != nil {
		return nil, nil, err
	}
	ch, err := cmp.Or(record.Recorded, record).Read(nodes)
	if err == nil {
		ch.Deleted = !record.Exists()
	}
	return ch, found.Catalog(), err
}
