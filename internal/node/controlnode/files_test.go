package controlnode_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

func (c *cluster) expectComplaint(name, words string) {
	c.t.Helper()
	await(c.t, name+" says "+words, func() bool { return strings.Contains(fmt.Sprint(c.live(name).Refusal()), words) })
}

func TestANodeNamesAnEditOfItsOwnFileAndNeverObeysIt(t *testing.T) {
	c := start(t)
	newest, shorter := c.first+sport, keeping(c.first, "1h")
	must(t, c.apply(newest))
	half, _, _ := strings.Cut(c.first, "channels:")
	for _, edit := range [][2]string{{half, "use `lockstep apply`"}, {c.first + "  - {name: bad}\n", "ladder"}, {shorter, "use `lockstep apply`"}} {
		c.copyTo(edit[0], everyone...)
		c.expectComplaint("a", edit[1])
		c.expectComplaint("n", edit[1])
		c.expect(newest, everyone...)
	}
	c.stop(everyone...)
	c.start(everyone...)
	c.expectComplaint("a", "use `lockstep apply`")
	c.expect(newest, everyone...)

	must(t, os.Rename(c.fileOf("a"), c.fileOf("away")))
	c.expectComplaint("a", "no such file")
	must(t, os.Rename(c.fileOf("away"), c.fileOf("a")))
	c.expectComplaint("a", "use `lockstep apply`")

	// Neither a file that is merely old nor one that has since been applied is an edit.
	c.copyTo(c.first, "n")
	c.expectComplaint("n", "<nil>")
	c.expect(newest, "n")
	must(t, c.apply(shorter))
	c.expectComplaint("a", "<nil>")
}

func TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven(t *testing.T) {
	c := start(t)
	theirs := c.first + sport
	tunnel := strings.Replace(c.known.Store("c").Address, "127.0.0.1", "localhost", 1)
	own := strings.NewReplacer("data: b}", "data: moved, max_disk: 2GiB}", c.known.Store("c").Address, tunnel).Replace(theirs)
	c.stop("b")
	must(t, os.Rename(filepath.Join(c.dir, "b"), filepath.Join(c.dir, "moved")))
	c.copyTo(own, "b")
	c.start("b")
	expectOwn := func(maxDisk int64) {
		t.Helper()
		c.expect(theirs, everyone...)
		await(t, "b has its own settings", func() bool {
			plan := c.live("b").Current()
			return plan.Store("b").Data == filepath.Join(c.dir, "moved") && plan.Store("b").MaxDisk == maxDisk && plan.Store("c").Address == tunnel
		})
		c.expectComplaint("b", "<nil>")
	}

	c.copyTo(theirs, "a")
	must(t, c.apply(theirs))
	expectOwn(2 << 30)
	c.copyTo(theirs, "c") // late
	c.stop("b", "c")
	c.start("b", "c")
	expectOwn(2 << 30)

	c.stop("b")
	must(t, os.RemoveAll(filepath.Join(c.dir, "moved")))
	c.start("b")
	expectOwn(2 << 30)
	c.copyTo(strings.Replace(own, "2GiB", "3GiB", 1), "b")
	expectOwn(3 << 30)
	if _, err := os.Stat(filepath.Join(c.dir, "b")); err == nil {
		t.Error("b has begun a folder at the other hosts' path")
	}
}

// Every host's file, and the operator's, is the first. The third store and one packager miss the last change.
func TestStoresThatLostTheirDisksTakeNoOldPlan(t *testing.T) {
	for what, last := range map[string]func(first string) string{
		"it keeps more": func(first string) string { return keeping(first, "96h") + sport },
		"it keeps less": func(first string) string { return keeping(first, "1h") },
		"it is an undo": func(first string) string { return first },
	} {
		for _, lost := range [][]string{{"a", "b"}, stores} {
			t.Run(fmt.Sprint(what, lost), func(t *testing.T) {
				c := start(t)
				missed, newest := keeping(c.first, "48h")+sport, last(c.first)
				must(t, c.apply(missed))
				c.expect(missed, everyone...)
				c.stop("c", "s")
				must(t, c.apply(newest))
				c.expect(newest, "n")

				c.empty(lost...)
				for _, name := range lost {
					if live := c.live(name); summary(live.Current()) != c.summaryOf(newest) || live.Confirmed() {
						t.Errorf("before the recovery %s follows %s, and confirmed is %v", name, summary(live.Current()), live.Confirmed())
					}
				}
				c.recover()
				c.start("s")
				if !slices.Contains(lost, "c") {
					c.start("c")
				}
				c.expect(newest, everyone...)
			})
		}
	}
}

func TestTheOperatorsFileIsTakenOnlyByARecoveryThatFindsNoPlan(t *testing.T) {
	c := start(t)
	c.empty(everyone...)
	time.Sleep(time.Second)
	if _, started := c.nodes.Load("a"); started {
		t.Error("a store has started on its host's file")
	}
	c.recover()
	c.expect(c.first, everyone...)
	if len(c.live("n").Takedowns()) != 1 {
		t.Error("the takedown that came with the order is not in force")
	}
	packager, _ := c.nodes.Load("n")
	if n := packager.(*controlnode.Node); !n.Catalog().Suspended || !n.Channel("news").Imported {
		t.Errorf("archives may delete, or the channel may be begun again: %+v, %+v", n.Catalog(), n.Channel("news"))
	}
}

// Members restart in turn meanwhile, so calls meet elections and members that are behind.
func TestAppliesInARowStandAndARefusedOneNeverComesIntoForce(t *testing.T) {
	c := start(t)
	newest := c.first
	for i := range 30 {
		if i%10 == 5 {
			c.stop(stores[i/10])
			c.start(stores[i/10])
		}
		newest += strings.Replace(sport, "sport", fmt.Sprintf("sport%02d", i), 1)
		must(t, c.apply(newest))
		tooLate := strings.Replace(newest, "start: 2020-01-01T00:00:00Z", "start: 2020-01-01T00:00:00Z, end: 2020-01-02T00:00:00Z", 1)
		if c.apply(tooLate) == nil {
			t.Fatal("an end in the past was taken")
		}
	}
	c.expect(newest, everyone...)
}

func TestCommandsGoByThePlanWithOrWithoutAQuorum(t *testing.T) {
	c := start(t)
	newest := keeping(c.first, "48h") + sport
	must(t, c.apply(newest))
	c.expect(newest, everyone...)
	for _, step := range []struct {
		stop []string
		want string
	}{{nil, newest}, {[]string{"a"}, newest}, {[]string{"b"}, newest}, {[]string{"c", "n"}, newest}, {[]string{"s"}, c.first}} {
		c.stop(step.stop...)
		got := controlnode.NewObserver(c.known, c.credentials(pki.OperatorName)).Plan(t.Context())
		if summary(got) != c.summaryOf(step.want) {
			t.Errorf("once %v had stopped, a command went by %s", step.stop, summary(got))
		}
	}
}

func TestAnObserverFollowsThePlanByItsChanges(t *testing.T) {
	c := start(t)
	c.expect(c.first, everyone...)
	admin := c.credentials(pki.OperatorName)
	live := controlnode.NewObserver(c.known, admin).Follow(t.Context())
	for i, text := range []string{c.first + sport, keeping(c.first, "48h") + sport, keeping(c.first, "48h")} {
		must(t, c.apply(text))
		await(t, fmt.Sprint("the observer has plan ", i), func() bool { return summary(live.Current()) == c.summaryOf(text) })
	}
	var answer struct{ Partial bool }
	must(t, mtls.Call(t.Context(), admin.Client("a"), http.MethodGet, "https://"+c.known.Store("a").Address+controlnode.Prefix+"plan?after=2&generation=lost", nil, &answer))
	if answer.Partial {
		t.Error("a revision from before a recovery was taken for one of this log")
	}
}

// A packager has lost its disk, and its file has no store's present address.
func TestANodeWhoseFileNamesNoLivingStoreFindsTheCluster(t *testing.T) {
	c := start(t)
	newest, stale := c.first+sport, c.first
	must(t, c.apply(newest))
	c.expect(newest, everyone...)
	unused, reservation, err := local.ReservePorts()
	must(t, err)
	defer reservation.Close()
	var former []string
	for i, name := range stores {
		former = append(former, c.known.Store(name).Address, fmt.Sprint("127.0.0.1:", unused+1+i))
		must(t, c.apply(strings.Replace(newest, former[2*i], former[2*i+1], 1)))
		must(t, c.apply(newest))
	}
	c.expect(newest, everyone...)
	c.copyTo(strings.NewReplacer(former...).Replace(stale), "n")
	c.empty("n")
	c.expect(newest, "n")
}

// A packager follows changes that the recovery loses, and so has seen revisions that it uses again.
func TestEveryPlanAfterARecoveryOutranksThoseThatItLost(t *testing.T) {
	c := start(t)
	c.stop("c", "s")
	for _, retention := range []string{"48h", "72h", "96h", "120h"} {
		must(t, c.apply(keeping(c.first, retention)))
	}
	c.expect(keeping(c.first, "120h"), "n")
	lost := c.live("n").Current().Edition
	c.stop("n")
	c.empty("a", "b")
	c.start("c", "s")
	for _, name := range stores {
		c.live(name)
	}
	c.recover()
	must(t, c.apply(c.first+sport))
	c.start("n")
	c.expect(c.first+sport, everyone...)
	plan := c.live("n").Current()
	if created := plan.Channel("sport").Creation.Edition; created <= lost || plan.Edition < created || plan.Channel("news").Creation.Edition != 1 {
		t.Errorf("after edition %d was lost, the plan has %d, and its channels %+v", lost, plan.Edition, plan.Channels)
	}
}

// A node that has left the plan is still sent the topology, so its share can be the newest, and yet have no channel.
func TestTheShareOfANodeThatHasLeftThePlanStandsForNoGroup(t *testing.T) {
	c := start(t)
	must(t, c.apply(c.first+sport))
	c.expect(c.first+sport, everyone...)
	c.stop("n")
	south := c.first[strings.Index(c.first, "  - {name: south"):strings.Index(c.first, "ladders:")]
	must(t, c.apply(strings.Replace(c.first, south, "", 1)+sport))
	await(t, "s has left", func() bool { return c.live("s").Current().Packager("s") == nil })
	c.stop(stores...)
	c.start("n")
	c.live("n")

	c.empty("a")
	if got, want := summary(c.live("a").Current()), c.summaryOf(c.first+sport); got != want {
		t.Errorf("an empty store starts on %q, not %q", got, want)
	}
	if c.live("a").Current().Packager("s") != nil {
		t.Error("it starts on an older topology than the one that s has")
	}
}
