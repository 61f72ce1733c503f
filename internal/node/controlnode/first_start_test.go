package controlnode_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/transport/pki"
)

// firstStarts has stores that are stopped ask, all at once, whether the cluster is new. It returns how many find that it is, and how many that it is not.
func (c *cluster) firstStarts(within time.Duration, names ...string) (isNew, hasRun int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), within)
	defer cancel()
	answers := make(chan *int)
	for _, name := range names {
		creds := c.credentials(name)
		go func() {
			switch found, err := controlnode.AwaitFirstStart(ctx, c.known, name, creds, slog.New(slog.DiscardHandler)); {
			case err != nil:
				answers <- new(int)
			case found != voterset.Lost:
				answers <- &isNew
			default:
				answers <- &hasRun
			}
		}()
	}
	for range names {
		*<-answers++
	}
	return isNew, hasRun
}

// memoryOf returns that with which a stopped store would format an empty folder.
func (c *cluster) memoryOf(store string) voterset.Memory {
	memory, err := controlnode.AwaitFirstStart(c.t.Context(), c.known, store, c.credentials(store), slog.New(slog.DiscardHandler))
	must(c.t, err)
	return memory
}

// memoryOfUnused demands that the store is taken for new. It asks again if no member answers in time, since a store must then count as in use.
func (c *cluster) memoryOfUnused(store string) (memory voterset.Memory) {
	await(c.t, store+" is taken for new", func() bool {
		memory = c.memoryOf(store)
		return memory != voterset.Lost
	})
	return memory
}

func TestAnEmptyStoreIsNewOnlyIfEveryNodeAndArchiveSaysSo(t *testing.T) {
	c := start(t)
	c.keepImage()
	expect := func(when string, within time.Duration, wantNew, wantRun int, asking ...string) {
		t.Helper()
		if isNew, hasRun := c.firstStarts(within, asking...); isNew != wantNew || hasRun != wantRun {
			t.Errorf("%s, %d stores take the cluster for new, and %d know that it has run", when, isNew, hasRun)
		}
	}
	c.stop("a", "b", "c", "n")
	expect("with one packager left", time.Minute, 0, 3, stores...)

	c.stop("s")
	for _, name := range everyone {
		must(t, os.RemoveAll(filepath.Join(c.dir, name)))
	}
	c.start("s")
	expect("while the only archive with a plan is out of reach", 2*time.Second, 0, 0, stores...)

	c.start("n")
	expect("once it is in reach", time.Minute, 0, 3, stores...)

	must(t, os.RemoveAll(c.known.Regions[0].Archive.Dir))
	c.start("b", "c")
	expect("with nothing left anywhere", time.Minute, 1, 0, "a")
}

func TestAnEmptyStoreOfARunningClusterIsNewOnlyIfItHasNoChannel(t *testing.T) {
	c := startFrom(t, strings.Replace(file, "data: a}", "data: a}, {name: spare, address: '%s', data: spare, group: spare, member: true}", 1))
	c.stop("a")
	if isNew, _ := c.firstStarts(time.Minute, "a"); isNew != 0 {
		t.Error("a store that has a channel is taken for new")
	}
	memory := c.memoryOfUnused("spare")
	if created := c.live("b").Current().Channels[0].Creation.Edition; memory.Covers(created) {
		t.Errorf("with the memory %d, it claims never to have voted on a channel of edition %d", memory, created)
	}
}

// addGroup applies a group of the stores a2, b2 and c2 together with its channel. It starts none of its nodes.
func addGroup(t *testing.T) *cluster {
	c := startFrom(t, strings.Replace(file, "external: true", "external: true, group: default", 1))
	text := c.first + "  - {name: match, ladder: radio, external: true, start: 2040-01-01T00:00:00Z, group: added}\n"
	_, port, _ := strings.Cut(c.known.Store("a").Address, ":")
	first, err := strconv.Atoi(port)
	must(t, err)
	for i, name := range everyone {
		node := fmt.Sprintf("name: %s2, address: '127.0.0.1:%d', data: %[1]s2, group: added", name, first+10+i)
		if c.known.Store(name) == nil {
			node += ", viewers: '" + name + "2.invalid:80'"
		}
		text = strings.Replace(text, "data: "+name+"}", "data: "+name+"}, {"+node+"}", 1)
	}
	must(t, c.apply(text))
	c.known, err = config.Parse([]byte(text), c.dir)
	must(t, err)
	must(t, pki.Issue(c.known.Credentials, c.known))
	c.copyTo(text, "a2", "b2", "c2")
	return c
}

func TestAStoreThatHasNeverStartedIsNewThoughItHasAChannel(t *testing.T) {
	c := addGroup(t)
	await(t, "three stores that have never started are taken for new", func() bool {
		isNew, _ := c.firstStarts(time.Minute, "a2", "b2", "c2")
		return isNew == 3
	})
	memory := c.memoryOfUnused("a2")
	c.start("a2")
	match, news := c.live("a2").Current().Channel("match"), c.live("a").Current().Channel("news")
	if !memory.Covers(match.Creation.Edition) || memory.Covers(news.Creation.Edition) {
		t.Errorf("its memory is %d, its channel is of edition %d, and the one before of %d", memory, match.Creation.Edition, news.Creation.Edition)
	}
	c.stop("a2")
	if isNew, _ := c.firstStarts(time.Minute, "a2"); isNew != 0 {
		t.Error("a store that has had the channel is taken for new")
	}
}

func TestAnAddedStoreObeysNoPlanUntilItsStartIsRecorded(t *testing.T) {
	c := addGroup(t)
	await(t, "a packager has the new nodes", func() bool { return c.live("n").Current().Store("a2") != nil })
	c.stop("b", "c")
	c.start("a2")
	defer c.stop("a2")
	await(t, "it has borrowed a share, and waits", func() bool {
		log, _ := os.ReadFile(c.logOf("a2"))
		return strings.Contains(string(log), "once a control member has recorded that it runs")
	})
	if _, started := c.nodes.Load("a2"); started {
		t.Error("it runs with no quorum")
	}
	c.start("b", "c")
	c.live("a2")
}

func TestARecoveredLogVouchesForNoEarlierStore(t *testing.T) {
	c := addGroup(t)
	await(t, "a packager has the new nodes", func() bool { return c.live("n").Current().Store("a2") != nil })
	before := c.memoryOfUnused("a2")
	c.empty(stores...)
	for _, name := range stores {
		c.live(name)
	}
	c.recover()
	if after := c.memoryOf("a2"); after.Covers(uint64(before)) {
		t.Errorf("it may claim the memory %d, though the log may have lost its start", after)
	}
}
