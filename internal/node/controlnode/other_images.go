package controlnode

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/transport/pki"
)

// An image may have what the running log lacks: the stores were restored and nobody said so, or a recovery could not read its
// archive. It is then a fork like any other, and is never overwritten.

// setAsidePrefix begins the keys of images that are not of the log's history. They sort first, and no recovery takes one unasked.
const setAsidePrefix = ImagesDir + "/000000-set-aside-"

// OtherImage asks a member how an image stands to the log, and to save it as a fork if it is one.
type OtherImage struct {
	From   string `json:"from"`
	Image  []byte `json:"image"`
	DryRun bool   `json:"dry_run,omitempty"`
}

// imageKeys returns those of the images that are not set aside, in the order of their generations.
func imageKeys(ctx context.Context, archive blob.Reader) ([]string, error) {
	keys, err := archive.List(ctx, ImagesDir, "", blob.MaxList)
	slices.Sort(keys)
	return slices.DeleteFunc(keys, func(key string) bool { return strings.HasPrefix(key, setAsidePrefix) }), err
}

// storedImages returns the wanted ones, by key.
func storedImages(ctx context.Context, archive blob.Reader, wanted func(key string) bool) (map[string][]byte, error) {
	keys, err := imageKeys(ctx, archive)
	if err != nil {
		return nil, err
	}
	images := map[string][]byte{}
	for _, key := range slices.DeleteFunc(keys, func(key string) bool { return !wanted(key) }) {
		images[key], err = readImage(ctx, archive, key)
		if err != nil {
			return nil, err
		}
	}
	return images, nil
}

// setAsideUnlessPast moves a stored image out of the way, unless the log's own has all that it has. One that is damaged stays.
func (n *Node) setAsideUnlessPast(ctx context.Context, archive blob.Store, key string, image []byte, own raftlog.Summary) error {
	stored, err := raftlog.Summarize(image)
	if err != nil {
		return nil //nolint:nilerr // nothing can be saved of it
	}
	relation := own.History.Compare(n.creds.ClusterID(), stored.Header)
	if relation != chain.Foreign && !relation.IsPast() {
		relation, err = n.handIn(ctx, OtherImage{From: "the archive of " + n.self.Place, Image: image})
	}
	if err != nil || relation.IsPast() {
		return err
	}
	aside := fmt.Sprintf("%s%d-%d-%x.image", setAsidePrefix, stored.At.Generation.Number, stored.At.Revision, stored.At.Hash)
	n.Log.Warn("the archive has a copy of the plan that is not of this control log; setting it aside", "as", aside)
	err = blob.Write(ctx, archive.Replace, aside, image)
	if err != nil {
		return err
	}
	return archive.Delete(ctx, key)
}

func (n *Node) handIn(ctx context.Context, other OtherImage) (relation chain.Relation, _ error) {
	var failures []error
	for _, member := range MembersOf(n.known()) {
		asking, cancel := context.WithTimeout(ctx, imageTimeout)
		err := raftlog.CallJSON(asking, n.client, member, ForksPath, other, &relation)
		cancel()
		if err == nil {
			return relation, nil
		}
		failures = append(failures, err)
	}
	return relation, errors.Join(failures...)
}

func (m *member) serveOtherImage(w http.ResponseWriter, r *http.Request) {
	var other OtherImage
	if peer := pki.Peer(r); peer.Role == pki.Packager && m.hasRemoved(peer.Name) {
		http.Error(w, peer.Name+" has left the plan", http.StatusForbidden)
		return
	}
	if raftlog.Decode(w, r, maxOrderWithImage, &other) {
		relation, err := m.takeOtherImage(r.Context(), other)
		reply(w, relation, err)
	}
}

// takeOtherImage returns Forked if the image has changes that the log lacks.
func (m *member) takeOtherImage(ctx context.Context, other OtherImage) (relation chain.Relation, err error) {
	summary, err := raftlog.Summarize(other.Image)
	if err == nil {
		err = m.Barrier(ctx)
	}
	if err != nil {
		return relation, err
	}
	m.View(func(h *chain.History) { relation = h.Compare(m.Cluster, summary.Header) })
	if relation.IsPast() || relation == chain.Foreign {
		return relation, nil
	}
	if events := m.state.History("", "", 0); summary.Cluster == "" && len(events) > 0 && summary.Time.Before(events[0].Time) {
		return chain.Foreign, nil // it names no cluster, but had ended before this one began
	}
	fork := state.New()
	position, err := raftlog.Load(other.Image, fork)
	if err != nil {
		return relation, err
	}
	server := m.followers
	server.Fork = m.suspendAndSaveFork
	if other.DryRun {
		server.Fork = func(context.Context, string, []follower.Item) error { return nil }
	}
	lost, err := server.SaveFork(ctx, other.From, follower.Copy{Position: position, Items: everyItem(fork)})
	if !lost {
		return chain.Distant, err
	}
	return chain.Forked, err
}

// suspendAndSaveFork stops deleting until an admin confirms the plan, since the fork may have had longer retentions.
func (m *member) suspendAndSaveFork(ctx context.Context, from string, items []follower.Item) error {
	suspend := state.Change{Who: api.Cluster, Catalog: []catalog.Command{{Suspend: &catalog.Suspend{On: true}}}}
	_, err := m.Propose(ctx, raftlog.Proposal{Data: suspend.Encode()})
	if err != nil {
		return err
	}
	return m.saveFork(ctx, from, items)
}
