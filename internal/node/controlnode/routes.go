package controlnode

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// Prefix begins the paths of a Node's service, apart from the API's.
const Prefix = mtls.ControlPrefix

// The paths for admins and readers.
const (
	StatusPath    = Prefix + "status"
	BootstrapPath = Prefix + "bootstrap"
	RecoverPath   = Prefix + "recover"
	ForksPath     = Prefix + "forks"
	ImagePath     = Prefix + "image"
)

const (
	sharePath    = Prefix + "share"
	lookupPath   = Prefix + "lookup"
	progressPath = Prefix + "progress"
	planPath     = Prefix + "plan"
	appliedPath  = Prefix + "applied"

	maxProgress = 4 << 10
	maxOrder    = 256 << 20
	// maxOrderWithImage also has room for the largest image, in base64.
	maxOrderWithImage = maxOrder + raftlog.MaxImage/3*4
)

var anyNode = []pki.Role{pki.Source, pki.Encoder, pki.Store, pki.Packager}

// Status is a node's account of Control.
type Status struct {
	Share        follower.Status   `json:"share"`
	Member       *raftlog.Status   `json:"member,omitempty"` // of a store
	AwaitsImport bool              `json:"awaits_import,omitempty"`
	ImportWaits  string            `json:"import_waits,omitempty"` // why, at the member that is to make it
	Quorum       bool              `json:"quorum,omitempty"`       // its member is in touch with one
	Time         TimeStatus        `json:"time,omitzero"`
	CallerEnd    pki.End           `json:"caller_end,omitzero"` // the first among the encoders and users that call it
	Mending      Mending           `json:"mending,omitzero"`
	Unmoved      map[string]string `json:"unmoved,omitempty"`  // at the leader: why a drained or failed node keeps channels, by node
	Webhooks     map[string]string `json:"webhooks,omitempty"` // at the leader: why one is failing, by name
}

// Status describes the node's share, and its member if it is a store.
func (n *Node) Status() Status {
	s := Status{Share: n.follower.Status(), AwaitsImport: n.AwaitsImport(), Time: n.time.status(), CallerEnd: n.creds.FirstCallerEnd()}
	waits := n.importWaits.Load()
	if s.AwaitsImport && waits != nil && *waits != nil {
		s.ImportWaits = (*waits).Error()
	}
	if n.member != nil {
		s.Unmoved = n.member.balancing.status()
		s.Member, s.Quorum = new(n.member.Status()), n.member.Current()
		s.Mending = n.member.mending.status()
		if s.Member.Leads() {
			s.Webhooks = n.member.webhooks.Failures()
		}
	}
	return s
}

// Bootstrap is an admin's order to a running store to begin the log, as in an upgrade. Each member must get the same.
type Bootstrap struct {
	Members []string `json:"members"`
	Seed    []byte   `json:"seed"` // an encoded state.Change
}

func (n *Node) routes() http.Handler {
	mux := http.NewServeMux()
	allow := func(pattern string, handler http.HandlerFunc, roles ...pki.Role) {
		mux.Handle(pattern, pki.Allow(n.unlessRevoked(n.unlessOutdated(handler)), roles...))
	}
	allow("GET "+StatusPath, func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.Status()) }, pki.Reader)
	allow("GET "+sharePath, n.forPlanned(n.serveShare), append(anyNode, pki.Reader)...)
	allow("GET "+PredecessorPrefix, n.servePredecessor, append(anyNode, pki.Operator)...)
	allow("GET "+takedown.Path, n.serveTakedowns, pki.Reader)
	allow("GET "+WithdrawalsPath, n.serveWithdrawals, anyNode...)
	allow("GET "+pastPath, n.servePast, pki.Store)
	allow("GET "+clockPath, n.serveClock, pki.Store)
	if n.Role == "packager" {
		allow("GET "+archivedPositionPath, n.serveArchivedPosition, pki.Store)
		allow("POST "+fingerprintsPath, n.serveFingerprints, pki.Store)
	}
	m := n.member
	if m == nil {
		return mux
	}
	mux.Handle(api.Path, m.onlyAtMember(m.api))
	allow(forwardedPrefix+api.Path, n.forPlanned(m.serveForwarded), pki.Store)
	allow("GET "+TimePath, n.serveTime, anyNode...)
	allow("POST "+TimePath, n.serveTimeConfirmation, pki.Admin)
	allow(raftlog.Prefix, m.Handler().ServeHTTP, pki.Store)
	allow("POST "+follower.Path, m.serveFollower, anyNode...)
	allow("POST "+raftlog.WitnessPath, func(w http.ResponseWriter, r *http.Request) { m.ServeWitness(w, r, pki.Peer(r).Name) }, pki.Packager)
	allow("POST "+reportPath, m.serveReport, anyNode...)
	allow("POST "+inputsPath, m.serveInputs, pki.Encoder)
	allow("POST "+unwantedPath, n.forPlanned(n.serveUnwanted), pki.Encoder)
	allow("POST "+blackoutsPath, m.blackouts.serve, pki.Store)
	allow("POST "+progressPath, m.serveProgress, pki.Packager)
	allow("POST "+lookupPath, n.forPlanned(m.serveQuestion), pki.Packager, pki.Store)
	allow("GET "+lookupPath, n.forPlanned(m.serveLookup), pki.Packager)
	allow("GET "+unusedPath, m.serveUnused, pki.Store)
	allow("GET "+barrierPath, m.serveBarrier, pki.Packager)
	allow("GET "+archivedPath, n.forPlanned(m.serveArchived), pki.Packager)
	allow("GET "+ImagePath, n.forPlanned(m.serveImage), pki.Packager, pki.Admin)
	allow("POST "+BootstrapPath, m.serveBootstrap, pki.Admin, pki.Store)
	allow("GET "+planPath, m.servePlan, pki.Reader)
	allow("GET "+appliedPath, m.serveApplied, append(anyNode, pki.Reader)...)
	allow("POST "+RecoverPath, m.serveRecover, pki.Admin)
	allow("POST "+ForksPath, m.serveOtherImage, pki.Packager, pki.Admin)
	allow("DELETE "+ForksPath, func(w http.ResponseWriter, r *http.Request) { reply(w, struct{}{}, m.ClearForks(r.Context())) }, pki.Admin)
	return mux
}

func (n *Node) unlessRevoked(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer := pki.Peer(r)
		if !slices.Contains(anyNode, peer.Role) && config.IsRevoked(n.known().Revoked, peer.Name) {
			http.Error(w, fmt.Sprintf("user %s has been revoked", peer.Name), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

func (n *Node) serveTakedowns(w http.ResponseWriter, _ *http.Request) {
	if !n.started() {
		http.Error(w, WaitsForPlan, http.StatusServiceUnavailable)
		return
	}
	mtls.Reply(w, n.live.Takedowns())
}

// onlyAtMember has a store with no member's folder say so at once, where the API would wait for a quorum.
func (m *member) onlyAtMember(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		members := MembersOf(m.node.known())
		if slices.Contains(members, m.Store) || m.Current() {
			handler.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		mtls.Reply(w, api.Failure{Error: fmt.Sprintf("%s is no control member; the members are %v", m.Store, members), Members: members})
	})
}

func reply(w http.ResponseWriter, value any, err error) {
	switch {
	case errors.Is(err, raftlog.ErrNoQuorum):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		mtls.Reply(w, value)
	}
}

func (m *member) serveProgress(w http.ResponseWriter, r *http.Request) {
	var p catalog.Progress
	if !raftlog.Decode(w, r, maxProgress, &p) {
		return
	}
	p.Packager = pki.Peer(r).Name // the tally checks its region by the plan, since a certificate may have the region's old name
	m.hear(p)
	m.node.time.hearAired(p.Aired.UTC(), m.node.known().MaxSourceSkew)
	mtls.Reply(w, struct{}{})
}

// serveLookup needs no barrier, since viewers' requests lead to it: a name that is a moment old may be missed.
func (m *member) serveLookup(w http.ResponseWriter, r *http.Request) {
	if !m.Current() {
		reply(w, nil, raftlog.ErrNoQuorum)
		return
	}
	items := m.state.Lookup(r.FormValue("channel"))
	if len(items) == 0 && r.Form.Has("deleted") {
		items = m.state.LookupDeleted(r.FormValue("channel"))
	}
	mtls.Reply(w, items)
}

// serveImage gives only a state that is up to date, since it replaces the last copy.
func (m *member) serveImage(w http.ResponseWriter, r *http.Request) {
	err := m.Barrier(r.Context())
	if err != nil {
		reply(w, nil, err)
		return
	}
	m.ServeImage(w, r)
}

func (m *member) serveBootstrap(w http.ResponseWriter, r *http.Request) {
	if pki.Peer(r).Role == pki.Store && !m.node.AwaitsImport() {
		http.Error(w, "this store awaits no import", http.StatusForbidden)
		return
	}
	var order Bootstrap
	if !raftlog.Decode(w, r, maxOrder, &order) {
		return
	}
	seed, err := state.DecodeChange(order.Seed)
	if err != nil || seed.Topology == nil {
		http.Error(w, fmt.Sprint("the seed is no plan: ", err), http.StatusBadRequest)
		return
	}
	err = m.Bootstrap(r.Context(), order.Members)
	if err == nil || errors.Is(err, raftlog.ErrFormatted) && m.state.Topology() == nil { // an order that is repeated
		err = keepSeed(m.Dir, order.Seed)
	}
	reply(w, struct{}{}, err)
}

func (m *member) serveRecover(w http.ResponseWriter, r *http.Request) {
	var order Recovery
	if raftlog.Decode(w, r, maxOrderWithImage, &order) {
		done, err := m.recover(r.Context(), order, pki.Peer(r).Name)
		reply(w, done, err)
	}
}
