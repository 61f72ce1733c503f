package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

// A drill's judge goes by this count before it lets an archive stand in for the store.
func TestAStoreStillSaysAfterARestartThatItLeftCopiesToTheArchives(t *testing.T) {
	r := filled(t, 2)
	a := r.hosts[0]
	r.hosts[2].press(100)
	r.archive("north", 145, 1)
	r.archive("south", 110, 2)
	a.press(4)
	r.run(2 * time.Second)
	if a.givenUp()["two_archives"] == 0 {
		t.Fatalf("it gave up %v", a.givenUp())
	}
	marked := openbug.Expect(t, "judge-blames-a-restarted-store", "has forgotten")
	if a.mustOpen(); a.givenUp()["two_archives"] == 0 {
		marked.Error("it has forgotten them")
	}
}
