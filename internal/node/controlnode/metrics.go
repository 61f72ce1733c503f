package controlnode

import (
	"cmp"

	"lockstep/internal/base/monitor"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/transport/pki"
)

// IsMember reports whether the node has a copy of the log, or trouble with one.
func (s Status) IsMember() bool {
	return s.Member != nil && (s.Member.ID != "" || s.Member.Trouble != "")
}

// MemberTrouble returns what is wrong with the node's own member, or "". A lack of a leader is the whole log's trouble.
func (s Status) MemberTrouble() string {
	if s.Member == nil || s.Member.Trouble == raftlog.NoLeader {
		return ""
	}
	return s.Member.Trouble
}

// Collect reports a store's member. Every store does, so that a cluster whose members are all gone still says so.
func (s Status) Collect(m monitor.Samples) {
	var troubled bool
	var forks int
	if s.IsMember() {
		troubled, forks = s.MemberTrouble() != "" || !s.Member.Votes() || s.Member.Behind, len(s.Member.Forks)
	}
	m.Gauge("quorum", "1 while this store is a control member that is in touch with a quorum.", monitor.One(s.Quorum))
	m.Gauge("member_troubled", "1 while this store's control member does not vote, is behind, or has trouble with its disk.", monitor.One(troubled))
	m.Gauge("forks", "Nodes that were found to have changes which the control log has lost.", float64(forks))
	m.Gauge("clock_step_seconds", "How far the host's clock is from this store's time, which does not follow it. 0 while they agree.", s.Time.Step.Abs().Seconds())
	callerEnd := float64(cmp.Or(s.CallerEnd.At, pki.Never).Unix())
	m.Gauge("caller_certificate_expiry_timestamp_seconds", "When the first credential stops working among the encoders and users that call this store.", callerEnd, "holder", s.CallerEnd.Holder)
	unmended := 0
	for _, shortage := range s.Mending.Shortages {
		unmended += shortage.Channels
	}
	m.Gauge("unmended_channels", "Channels that need another store or encoder at some site, where none has room. Only the leader counts them.", float64(unmended))
	slow := s.Mending.Slow
	if len(slow) == 0 {
		slow = map[string]float64{"": 0}
	}
	for node, stalled := range slow {
		m.Gauge("slow_node_stalled_ratio", "The share of the time for which a slow node's work waits. Only the leader names any; otherwise it is 0.", stalled, "node", node)
	}
	m.Counter("mended_total", "Times that this member has given a channel another store or encoder in place of a failed or slow one.", s.Mending.Made)
}
