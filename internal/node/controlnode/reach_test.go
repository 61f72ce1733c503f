package controlnode_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

func TestAMemberIsSoughtWhereTheLogHasItThoughTheNodesPlanTrails(t *testing.T) {
	c := start(t)
	unused, reservation, err := local.ReservePorts()
	must(t, err)
	defer reservation.Close()
	elsewhere := fmt.Sprint("127.0.0.1:", unused+1)
	address := c.known.Store("b").Address
	must(t, c.apply(strings.Replace(c.first, address, elsewhere, 1)))
	var trailing *config.Cluster
	await(t, "a has the other address", func() bool { trailing = c.live("a").Current(); return trailing.Store("b").Address == elsewhere })
	must(t, c.apply(c.first))
	await(t, "a has the first address", func() bool { return c.live("a").Current().Store("b").Address == address })

	a, _ := c.nodes.Load("a")
	must(t, a.(*controlnode.Node).ReachUnder(t.Context(), trailing, state.Member{Name: "b", Address: address}))
}
