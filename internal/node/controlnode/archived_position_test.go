package controlnode_test

import (
	"os"
	"testing"
)

func TestADamagedImageDoesNotKeepTheLogDown(t *testing.T) {
	c := start(t)
	c.keepImage()
	c.stop(everyone...)
	image := c.imagesInNorth()[0]
	must(t, os.Truncate(image, int64(len(c.read(image))/2)))
	c.start("a", "b", "c", "n")
	await(t, "the plan can change", func() bool { return c.apply(c.first+sport) == nil })
	if !c.hasLogged("n", "copy of the plan is damaged") {
		t.Error("the damage is not reported")
	}
}
