package controlnode_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/node/controlnode"
)

const (
	match    = "  - {name: match, ladder: radio, start: 2100-01-01T00:00:00Z}\n"
	news     = "  - {name: news, ladder: radio, external: true, start: 2020-01-01T00:00:00Z}\n" // in no encoder's share
	saysLost = "changes that the control log has lost"
)

// startWithEncoders returns a cluster whose encoders and source run too. Nothing listens at their addresses, or calls them.
func startWithEncoders(t *testing.T) (c *cluster, diskless []string) {
	text := "source: {name: source, address: '127.0.0.1:1'}\n" + file
	diskless = []string{"source"}
	for i, site := range stores {
		encoder := site + "-encoder"
		text = strings.Replace(text, "{name: "+site+", stores:", fmt.Sprintf("{name: %s, encoders: [{name: %s, address: '127.0.0.1:%d'}], stores:", site, encoder, 2+i), 1)
		diskless = append(diskless, encoder)
	}
	c = startFrom(t, text)
	c.copyTo(c.first, diskless...)
	c.start(diskless...)
	t.Cleanup(func() { c.stop(diskless...) })
	return c, diskless
}

func (c *cluster) withMatch() string {
	return strings.Replace(c.first, "channels:\n", "channels:\n"+match, 1)
}

func (c *cluster) expectNoLoss(names ...string) {
	c.t.Helper()
	for _, name := range names {
		if c.hasLogged(name, saysLost) {
			c.t.Errorf("%s says that changes are lost", name)
		}
	}
	member, _ := c.nodes.Load("a")
	forks := member.(*controlnode.Node).Status().Member.Forks
	if len(forks) > 0 {
		c.t.Errorf("the alarms are %v", forks)
	}
}

func TestARecoveryTakesAChangeThatOnlyEncodersHave(t *testing.T) {
	c, diskless := startWithEncoders(t)
	c.stop("c", "n", "s")
	newest := keeping(c.withMatch(), "48h")
	must(t, c.apply(newest))
	c.expect(strings.Replace(newest, news, "", 1), diskless...)

	c.empty("a", "b")
	c.start("c", "n", "s")
	c.follows(c.first, everyone...)
	c.recover()
	c.expect(newest, everyone...)
	c.expectNoLoss(slices.Concat(everyone, diskless)...)
}

func TestARecoveryFromEncodersAloneTakesTheOtherChannelsFromTheFile(t *testing.T) {
	c, diskless := startWithEncoders(t)
	must(t, c.apply(c.withMatch()))
	c.expect(strings.Replace(c.withMatch(), news, "", 1), diskless...)
	c.empty(everyone...)
	c.recover()
	c.expect(c.withMatch(), everyone...)
}

// lendToSouth leaves a change in no share but the one that packager s has borrowed. Store c has the plan from before it.
func lendToSouth(t *testing.T) *cluster {
	c := start(t)
	c.stop("c")
	must(t, c.apply(c.first+sport))
	c.expect(c.first+sport, "n")
	c.stop("a", "b")
	c.empty("s")
	c.follows(c.first+sport, "s")
	c.stop("s")
	c.empty("a", "b", "n")
	c.start("c")
	c.follows(c.first, "a", "b", "c", "n")
	return c
}

func TestARecoveryTakesAChangeThatOnlyABorrowedShareHas(t *testing.T) {
	c := lendToSouth(t)
	c.start("s")
	c.follows(c.first+sport, "s")
	c.recover()
	c.expect(c.first+sport, everyone...)
	c.expectNoLoss(everyone...)
}

func TestABorrowedShareThatARecoveryMissedIsAFork(t *testing.T) {
	c := lendToSouth(t)
	c.recover()
	c.start("s")
	c.expect(c.first, everyone...)
	member, _ := c.nodes.Load("a")
	await(t, "there is an alarm", func() bool { return len(member.(*controlnode.Node).Status().Member.Forks) == 1 })
	if !c.hasLogged("s", saysLost) {
		t.Error("s does not say that it has given up changes")
	}
}

func TestNoNodeSaysThatChangesAreLostWhichARecoveryFromAnOlderStateKept(t *testing.T) {
	c := start(t)
	c.stop("c")
	must(t, c.apply(c.first+sport))
	c.expect(c.first+sport, "n", "s")
	c.stop("s") // it has the same as n, and misses the recovery
	c.empty("a", "b")
	c.start("c")
	c.follows(c.first+sport, stores...)
	c.recover()
	c.start("s")
	c.expect(c.first+sport, everyone...)
	c.expectNoLoss(everyone...)
}
