package controlnode_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/node/controlnode"
)

func TestAStoreThatHasLeftThePlanIsRefused(t *testing.T) {
	// It never runs.
	const retired = "{name: old, address: '%s', data: old, until: 2020-01-01T00:00:00Z}, "
	c := startFrom(t, strings.Replace(strings.Replace(file, "stores: [", "stores: ["+retired, 1), "data: a}", "data: a, member: true}", 1))
	client := c.clientOf("old")
	calls := func() error {
		_, share := raftlog.Call(t.Context(), client, http.MethodGet, "a", controlnode.Prefix+"share", nil)
		_, image := raftlog.Call(t.Context(), client, http.MethodGet, "a", raftlog.Prefix+"image", nil)
		return errors.Join(share, image)
	}
	await(t, "it is let in", func() bool { return calls() == nil })
	must(t, c.apply(strings.Replace(c.first, strings.Replace(retired, "%s", c.known.Store("old").Address, 1), "", 1)))
	await(t, "it is refused", func() bool { return strings.Count(fmt.Sprint(calls()), "403 Forbidden") == 2 })
}
