package controlnode

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

const clockPath = Prefix + "clock"

func (n *Node) serveClock(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, n.Now()) }

// readClocks feeds the member's api.Clock until ctx ends. It reads more often without a quorum, so as to be right when one forms.
func (m *member) readClocks(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for pause := time.Duration(0); timeline.Sleep(ctx, pause); {
		members := MembersOf(m.node.known())
		for _, node := range slices.Concat(members, m.node.witnesses()) {
			if node != m.Store && slices.Contains(members, m.Store) {
				reading.Go(func() { m.readClock(ctx, node, slices.Contains(members, node)) })
			}
		}
		pause = choresEvery
		if m.Current() {
			pause = api.ClocksEvery
		}
	}
}

func (m *member) readClock(ctx context.Context, node string, ofMember bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r := api.Reading{Asked: timeline.Mono(), OfMember: ofMember}
	if mtls.Call(ctx, m.node.client, http.MethodGet, "http://"+node+clockPath, nil, &r.Time) == nil {
		r.Answered = timeline.Mono()
		m.clock.Hear(node, r)
	}
}
