package controlnode_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/protocol/voterset"
	"lockstep/test/openbug"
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
	memory, err := controlnode.AwaitFirstStart(t.Context(), c.known, "spare", c.credentials("spare"), slog.New(slog.DiscardHandler))
	must(t, err)
	if memory == voterset.Lost {
		t.Error("a store that has none is not")
	}
	if created := c.live("b").Current().Channels[0].Creation.Edition; memory.Covers(created) {
		t.Errorf("with the memory %d, it claims never to have voted on a channel of edition %d", memory, created)
	}
}

func TestAStoreThatHasNeverStartedIsNewThoughItHasAChannel(t *testing.T) {
	text := strings.Replace(file, "external: true", "external: true, group: first", 1)
	for _, site := range stores {
		text = strings.Replace(text, "data: "+site+"}", "data: "+site+", group: first}, {name: "+site+"2, address: '%s', data: "+site+"2, group: added}", 1)
	}
	for _, region := range []string{"n", "s"} {
		text = strings.Replace(text, "data: "+region+"}", "data: "+region+", group: first}, {name: "+region+"2, address: '%s', viewers: '"+region+"2.invalid:80', data: "+region+"2, group: added}", 1)
	}
	c := startFrom(t, text)
	must(t, c.apply(c.first+"  - {name: match, ladder: radio, external: true, start: 2040-01-01T00:00:00Z, group: added}\n"))
	marked := openbug.Expect(t, "added-group-with-a-channel-needs-recover", "taken for a lost volume")
	if _, hasRun := c.firstStarts(time.Minute, "a2", "b2", "c2"); hasRun > 0 {
		marked.Errorf("each of %d stores that have never started is taken for a lost volume", hasRun)
	}
}
