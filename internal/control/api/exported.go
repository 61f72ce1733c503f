package api

import (
	"fmt"
	"regexp"
	"strconv"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// Exported is the plan at one revision.
type Exported struct {
	Revision uint64         `json:"revision"`
	File     *document.File `json:"file"`
	Header   chain.Header   `json:"header,omitzero"`
}

// originLine is an export's first. Those of 1de96a6f have only the first sentence.
var originLine = regexp.MustCompile(`(?m)^\x{feff}?# The plan at revision (\d{1,19}), with the digest (\w+)\.` +
	`(?: Cluster (\w*), generation (\d{1,19})-(\w*), hash (\d{1,20}), (all|active) channels\.)?.*\n?`)

// Text returns the plan as a cluster file with a host's settings. Its first line is for OriginOf.
func (e Exported) Text(host document.Host) []byte {
	text := fmt.Appendf(nil, "# The plan at revision %d, with the digest %s.", e.Revision, draft.Digest(document.Of(e.File)))
	if h := e.Header; h.Covers != "" {
		text = fmt.Appendf(text, " Cluster %s, generation %d-%s, hash %d, %s channels.", h.Cluster, h.At.Generation.Number, h.At.Generation.ID, h.At.Hash, h.Covers)
	}
	return fmt.Appendf(text, " `apply` needs this line.\n%s", e.File.Join(host))
}

// OriginOf returns the export that a cluster file was made from, or nil.
func OriginOf(text []byte) *draft.Origin {
	found := originLine.FindSubmatch(text)
	if found == nil {
		return nil
	}
	number := func(i int) uint64 {
		n, _ := strconv.ParseUint(string(found[i]), 10, 64) // 0 if it is left out
		return n
	}
	at := chain.Position{Generation: chain.Generation{Number: number(4), ID: string(found[5])}, Revision: number(1), Hash: number(6)}
	return &draft.Origin{Header: chain.Header{Cluster: string(found[3]), At: at, Covers: chain.Cover(found[7])}, Digest: string(found[2])}
}

// IsExport reports whether a cluster file came from Exported.Text, and its plan has not been edited since.
func IsExport(text []byte, file *document.File) bool { return OriginOf(text).Matches(file) }

// OnceApplied returns a cluster file as it should be kept. An edited export is then a file like any other, from which the next
// edit starts.
func OnceApplied(text []byte, file *document.File) []byte {
	if IsExport(text, file) {
		return text
	}
	return originLine.ReplaceAll(text, nil)
}

func (c *call) export() (reply, error) {
	archived, err := c.flag("archived")
	if err != nil {
		return reply{}, err
	}
	header := chain.Header{Cluster: c.ClusterID, Covers: chain.ActiveChannels}
	if archived {
		header.Covers = chain.AllChannels
	}
	return c.read(func() (reply, error) {
		var view *state.View
		c.History(func(h *chain.History) { view, header.At = c.state.View(), h.Now })
		file, err := draft.Export(view, archived)
		return reply{body: Exported{header.At.Revision, file, header}}, err
	})
}

func (s *Server) compare(other chain.Header) (relation chain.Relation) {
	s.History(func(h *chain.History) { relation = h.Compare(s.ClusterID, other) })
	return relation
}
