package controlnode_test

import "testing"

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
