package controlnode

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// observeEvery is how often a program that follows the whole plan, such as the console, asks whether it has changed.
	observeEvery = time.Second
	// planTimeout is for fetching the whole plan from a member that has just answered.
	planTimeout = time.Minute
	// AllArchived stands for the names of all archived channels.
	AllArchived = "*"
)

// Observer reads the plan for an operator's command. It needs no quorum, since commands matter most in an outage.
type Observer struct{ *peers }

// NewObserver returns an Observer. Of host, which is the operator's own file, it takes the host's settings and the way to the nodes.
func NewObserver(host *config.Cluster, creds *pki.Credentials) Observer {
	return Observer{newPeers(host, creds)}
}

// Plan returns the nodes, the active channels and the named archived ones. It has them from a member with a quorum, or else
// from the shares of the nodes that answer. If none does, it returns the operator's own file.
func (o Observer) Plan(ctx context.Context, archived ...string) *config.Cluster {
	member, _, _ := o.newestMember(ctx)
	cluster := o.fromMember(ctx, member, archived, new(observed))
	if cluster == nil {
		cluster = o.fromShares(ctx, archived)
	}
	if cluster == nil {
		return o.host.Load()
	}
	asked := MembersOf(o.known())
	o.plan.Store(&plan{cluster: cluster})
	if member == "" && !slices.Equal(asked, MembersOf(cluster)) { // the cluster has replaced the members that the file names
		member, _, _ = o.newestMember(ctx)
		cluster = cmp.Or(o.fromMember(ctx, member, archived, new(observed)), cluster)
		o.plan.Store(&plan{cluster: cluster})
	}
	return cluster
}

// Follow returns the Plan, and keeps it up to date until ctx ends. While the members refuse the Observer's own user,
// the plan has that one as revoked, which it cannot hear in any other way.
func (o Observer) Follow(ctx context.Context) *config.Live {
	live := config.Fixed(o.Plan(ctx))
	var last chain.Position
	var known observed
	go timeline.Every(ctx, observeEvery, func() {
		member, at, refused := o.newestMember(ctx)
		if own := o.creds.Identity().Name; refused && !config.IsRevoked(live.Current().Revoked, own) {
			shutOut := *live.Current()
			shutOut.Revoked, last = append(slices.Clone(shutOut.Revoked), own), chain.Position{}
			live.Set(&shutOut)
		}
		if !at.After(last) {
			return
		}
		cluster := o.fromMember(ctx, member, nil, &known)
		if cluster != nil {
			last = at
			o.plan.Store(&plan{cluster: cluster})
			live.Set(cluster)
		}
	})
	return live
}

// WasApplied reports whether a file, or one that differs from it only in what hosts may, has ever been applied.
func (o Observer) WasApplied(ctx context.Context, file *document.File) (bool, error) {
	return o.wasApplied(ctx, MembersOf(o.known()), draft.PlanDigest(file))
}

// HasQuorum reports whether any member in reach has one.
func (o Observer) HasQuorum(ctx context.Context) bool {
	member, _, _ := o.newestMember(ctx)
	return member != ""
}

// newestMember returns the member with a quorum that has applied most, or "". The leader's answer ends the wait for the others.
// refused says that there is none, and that a member has refused the credentials.
func (o Observer) newestMember(ctx context.Context) (newest string, at chain.Position, refused bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, name := range MembersOf(o.known()) {
		asking.Go(func() {
			var status Status
			err := mtls.Call(ctx, o.client, http.MethodGet, "http://"+name+StatusPath, nil, &status)
			mu.Lock()
			defer mu.Unlock()
			m := status.Member
			refused = refused || refusesCredentials(err)
			if err != nil || m == nil || !status.Quorum {
				return
			}
			if m.Applied.After(at) {
				newest, at = name, m.Applied
			}
			if m.Leads() {
				cancel()
			}
		})
	}
	asking.Wait()
	return newest, at, refused && newest == ""
}

// refusesCredentials reports whether a call failed with 403, or with a TLS alert from the node.
func refusesCredentials(err error) bool {
	return mtls.StatusOf(err) == http.StatusForbidden || mtls.IsRefusedHandshake(err)
}

func (o Observer) fromMember(ctx context.Context, member string, archived []string, known *observed) *config.Cluster {
	if member == "" {
		return nil
	}
	var answer overview
	query := url.Values{"archived": archived, "generation": {known.at.Generation.ID}, "after": {strconv.FormatUint(known.at.Revision, 10)}}
	body, err := o.getFrom(ctx, []string{member}, planPath+"?"+query.Encode(), planTimeout)
	if err != nil || json.Unmarshal(body, &answer) != nil {
		return nil
	}
	if answer.Partial {
		answer.Items = known.withUnchangedChannels(answer.Items)
	}
	known.update(answer.Items, answer.Position)
	return o.clusterOf(&known.share, func(*config.Channel) bool { return false })
}

// fromShares has the operator's file stand in for what no share can show: archived channels, and those of groups that are silent.
func (o Observer) fromShares(ctx context.Context, archived []string) *config.Cluster {
	shares, host := o.gatherQuickly(ctx), o.host.Load()
	heard := map[string]bool{} // by group
	for _, s := range host.Stores() {
		heard[s.Group] = heard[s.Group] || shares.positions[s.Name].Revision > 0
	}
	var known observed
	known.update(shares.items, shares.newest)
	return o.clusterOf(&known.share, func(ch *config.Channel) bool { return !heard[ch.LastGroup()] || isAmong(archived, ch.Name) })
}

func isAmong(archived []string, name string) bool {
	return slices.Contains(archived, name) || slices.Contains(archived, AllArchived)
}

// observed is the plan as it was last fetched. Parsing 10,000 channels takes seconds, so only what differs is parsed again.
type observed struct {
	share  state.Share
	at     chain.Position
	values map[string][]byte // by key
}

// withUnchangedChannels returns all the items, given those of a partial overview.
func (o *observed) withUnchangedChannels(partial []follower.Item) (all []follower.Item) {
	mentioned := map[string]bool{}
	for _, item := range partial {
		mentioned[item.Key] = true
		if len(item.Value) > 0 {
			all = append(all, item)
		}
	}
	for key, value := range o.values {
		kind, _ := document.SplitKey(key)
		if kind == document.Channel && !mentioned[key] {
			all = append(all, follower.Item{Key: key, Value: value})
		}
	}
	return all
}

func (o *observed) update(all []follower.Item, at chain.Position) {
	if at.Generation != o.at.Generation {
		*o = observed{}
	}
	slices.SortStableFunc(all, func(a, b follower.Item) int { return cmp.Compare(a.Revision, b.Revision) })
	changes, values := follower.Changes{Revision: at.Revision}, make(map[string][]byte, len(all))
	for _, item := range all {
		if o.values == nil || !bytes.Equal(o.values[item.Key], item.Value) {
			changes.Items = append(changes.Items, item)
		}
		values[item.Key] = item.Value
		delete(o.values, item.Key)
	}
	for gone := range o.values {
		changes.Items = append(changes.Items, follower.Item{Key: gone})
	}
	o.at, o.values = at, values
	err := o.share.Apply(changes)
	if err != nil {
		slog.Warn("this release cannot read all of the plan", "cause", err)
	}
}

// clusterOf lists the channels that the operator's file has first, in its order. standsIn says which of those to add if the items lack them.
func (o Observer) clusterOf(share *state.Share, standsIn func(*config.Channel) bool) *config.Cluster {
	host, rest := o.host.Load(), map[string]*config.Channel{}
	for _, ch := range share.Parsed() {
		rest[ch.Name] = ch
	}
	var channels []*config.Channel
	for _, own := range host.Channels {
		if rest[own.Name] != nil || standsIn(own) {
			channels = append(channels, cmp.Or(rest[own.Name], own))
			delete(rest, own.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		channels = append(channels, rest[name])
	}
	return share.ClusterWith(host, channels)
}

// overview is the plan as a member gives it to an Observer.
type overview struct {
	follower.Copy
	// Partial says that it lacks the channels that are as the Observer last had them. Otherwise an open console would have
	// a store encode every channel at each ad break.
	Partial bool `json:"partial,omitempty"`
}

// servePlan answers an Observer, which has chosen this member by its status.
func (m *member) servePlan(w http.ResponseWriter, r *http.Request) {
	archived, at := r.URL.Query()["archived"], m.Status().Applied
	after, err := strconv.ParseUint(r.FormValue("after"), 10, 64)
	if err != nil || r.FormValue("generation") != at.Generation.ID {
		after = 0
	}
	items := m.state.Overview(after, func(name string) bool { return isAmong(archived, name) })
	replyWithPlan(w, r, overview{follower.Copy{Position: at, Items: items}, after > 0})
}

// replyWithPlan keeps the secrets in feeds' addresses from a reader.
func replyWithPlan(w http.ResponseWriter, r *http.Request, items any) {
	if pki.Peer(r).Role == pki.Reader {
		mtls.Reply(w, document.WithText(document.Of(items).Value(), config.WithoutSecrets))
		return
	}
	mtls.Reply(w, items)
}
