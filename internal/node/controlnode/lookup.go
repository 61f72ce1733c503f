package controlnode

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/lookup"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	// maxQuestion has room for lookup.MaxNames.
	maxQuestion = 256 << 10
	// imageKeptFor is how long a packager answers from one reading of its archive's copy of the state.
	imageKeptFor = 30 * time.Second
)

// serveQuestion needs no barrier, since viewers' requests lead to it: a name that is a moment old may be missed.
func (m *member) serveQuestion(w http.ResponseWriter, r *http.Request) {
	var q lookup.Question
	if !raftlog.Decode(w, r, maxQuestion, &q) {
		return
	}
	current := prompt{m.Member}.Current()
	answer := lookup.AnswerFrom(m.state, q)
	answer.Current = current
	mtls.Reply(w, answer)
}

// Directory answers a packager's or a store's questions about channels outside its share. Ask must not be called concurrently.
type Directory struct {
	node    *Node
	archive blob.Reader

	last    string       // the member that last had a quorum
	image   *state.State // only while none has
	imageAt time.Time
}

// Directory returns one that falls back on the copy of the state in the packager's own archive. A store gives nil.
func (n *Node) Directory(archive blob.Reader) *Directory {
	return &Directory{node: n, archive: archive}
}

// Ask returns the answer of a member with a quorum, or else the newest that any member or the archive can give.
func (d *Directory) Ask(ctx context.Context, q lookup.Question) (newest lookup.Answer, err error) {
	if d.node.AwaitsImport() {
		return lookup.Answer{Current: true}, nil // until then the node has the whole plan, which cannot change
	}
	members := d.node.membersToAsk()
	if i := slices.Index(members, d.last); i > 0 {
		members[0], members[i] = members[i], members[0]
	}
	for _, member := range members {
		var answer lookup.Answer
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		failure := raftlog.CallJSON(asking, d.node.client, member, lookupPath, q, &answer)
		cancel()
		switch {
		case failure != nil:
			err = errors.Join(err, failure)
		case answer.Current:
			d.last, d.image, d.imageAt = member, nil, time.Time{}
			return answer, nil
		case answer.Revision > newest.Revision:
			newest = answer
		}
	}
	if len(newest.Found) < len(q.Names) && d.archive != nil {
		d.readImage(ctx)
	}
	if d.image != nil && d.image.Revision() > newest.Revision {
		newest = lookup.AnswerFrom(d.image, q)
	}
	if newest.Revision == 0 {
		return newest, errors.Join(errNotCurrent, err)
	}
	return newest, nil
}

func (d *Directory) readImage(ctx context.Context) {
	if d.image != nil && time.Since(d.imageAt) < imageKeptFor {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	d.imageAt = time.Now()
	image, err := newestImage(ctx, d.node.creds.ClusterID(), d.archive, nil)
	plan := state.New()
	if err == nil {
		_, err = raftlog.Load(image, plan)
	}
	if err == nil {
		d.image = plan
	}
}

// Read turns a record into a channel, by the nodes of the packager's own share.
func (d *Directory) Read(record *state.Channel) (*config.Channel, error) {
	own := d.node.plan.Load()
	if own.topology == nil {
		return nil, errNotCurrent
	}
	nodes, err := own.topology.Parsed()
	if err != nil {
		return nil, err
	}
	return record.Read(nodes)
}
