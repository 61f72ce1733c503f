package controlnode_test

import (
	"strings"
	"testing"
	"time"
)

// follows waits until some nodes follow a file's plan, which no member has confirmed.
func (c *cluster) follows(text string, names ...string) {
	c.t.Helper()
	want := c.summaryOf(text)
	for _, name := range names {
		live := c.live(name)
		await(c.t, name+" follows "+want, func() bool { return summary(live.Current()) == want && !live.Confirmed() })
	}
}

func TestANodeThatMissedAChangeTakesItFromAPeerWhileNoMemberRuns(t *testing.T) {
	c := start(t)
	c.stop("s")
	must(t, c.apply(c.first+sport))
	c.expect(c.first+sport, "n")
	c.stop(stores...)
	c.start("s")
	c.follows(c.first+sport, "s", "n")

	c.stop("n", "s")
	c.start("s") // alone, from its disk
	c.follows(c.first+sport, "s")

	c.start("a", "b", "c", "n")
	must(t, c.apply(keeping(c.first+sport, "48h")))
	c.expect(keeping(c.first+sport, "48h"), everyone...)
}

func TestAShareThatWasBorrowedFromANodeThatIsBehindCatchesUpToo(t *testing.T) {
	c := start(t)
	c.stop("c")
	must(t, c.apply(c.first+sport))
	c.expect(c.first+sport, "n")
	c.stop(everyone...)
	c.start("c")
	c.empty("s")
	c.follows(c.first, "s")

	c.stop("c", "s")
	c.start("s", "n")
	c.follows(c.first+sport, "s")
	c.start("c")
	c.follows(c.first+sport, "c")
}

// twoGroups has a second group, of which only s is ever started.
const twoGroups = `credentials: credentials
source: {name: source, address: '%s'}
sites:
  - name: a
    stores: [{name: a, address: '%s', data: a}, {name: a2, group: two, address: '%s', data: a2}]
    encoders: [{name: e, address: '%s'}, {name: e2, group: two, address: '%s'}]
  - {name: b, stores: [{name: b, address: '%s', data: b}, {name: b2, group: two, address: '%s', data: b2}], encoders: [{name: be, address: '%s'}]}
  - {name: c, stores: [{name: c, address: '%s', data: c}, {name: c2, group: two, address: '%s', data: c2}], encoders: [{name: ce, address: '%s'}]}
regions:
  - name: north
    archive: {dir: north}
    packagers: [{name: n, address: '%s', viewers: 'n.invalid:80', data: n}, {name: s, group: two, address: '%s', viewers: 's.invalid:80', data: s}]
ladders:
  radio: [{name: audio, kind: audio, bitrate: 96k}]
`

func TestAnEncoderThatStartsBeforeAnotherGroupGetsItsChannelsOfThatGroupWithNoQuorum(t *testing.T) {
	c := startFrom(t, twoGroups)
	// The first group's encoder cuts it, as it would after mending.
	text := c.first + "channels: [{name: match, ladder: radio, group: two, encoders: default, start: 2100-01-01T00:00:00Z}]\n"
	must(t, c.apply(text))
	c.expect(text, "s")
	c.copyTo(c.first, "e")
	c.stop(everyone...)
	c.start("n", "e")
	t.Cleanup(func() { c.stop("e") })
	if len(c.live("e").Current().Channels) != 0 {
		t.Fatal("no node that runs should know the channel")
	}
	c.start("s")
	c.follows(text, "e")
}

func TestAnEncoderThatFirstHearsANodeThatIsBehindGetsItsChannelsOfThatGroupWithNoQuorum(t *testing.T) {
	const patience = 5 * time.Second // a node asks its peers at least once a second
	c := startFrom(t, strings.Replace(twoGroups, "data: s}", "data: s}, {name: s2, group: two, address: '%s', viewers: 's2.invalid:80', data: s2}", 1))
	c.copyTo(c.first, "e", "s2")
	c.start("s2")
	t.Cleanup(func() { c.stop("s2") })
	c.stop("s")
	text := c.first + "channels: [{name: match, ladder: radio, group: two, encoders: default, start: 2100-01-01T00:00:00Z}]\n"
	must(t, c.apply(text))
	c.expect(text, "s2")
	c.stop(everyone...)
	c.stop("s2")

	c.start("n", "s")
	c.follows(c.first, "s")
	c.start("e")
	t.Cleanup(func() { c.stop("e") })
	c.follows(c.first, "e")
	c.start("s2")
	c.follows(text, "s2")
	for deadline := time.Now().Add(patience); len(c.live("e").Current().Channels) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the encoder lacks the channel, though s2 has it")
		}
	}
}
