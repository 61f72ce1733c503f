package storenode

import (
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/store"
	"lockstep/internal/wire"
)

// Together these bound the connections that one bundler takes.
const bundlesAtOnce, singlesAtOnce = 32, 8

// bundler has small fetches from one peer, at one priority, share requests. A request costs both
// stores more than a small segment does, and a pause leaves tens of thousands to fetch.
type bundler struct {
	from       string
	background bool
	waiting    []store.Fetch
	running    int // bundles
}

type bundlers []*bundler

func (all *bundlers) add(f store.Fetch) {
	i := slices.IndexFunc(*all, func(q *bundler) bool { return q.from == f.From && q.background == f.Background })
	if i < 0 {
		i = len(*all)
		*all = append(*all, &bundler{from: f.From, background: f.Background})
	}
	(*all)[i].waiting = append((*all)[i].waiting, f)
}

// next returns a bundle to start, or nil.
func (q *bundler) next() (bundle []store.Fetch) {
	if len(q.waiting) == 0 || q.running >= bundlesAtOnce {
		return nil
	}
	n := wire.RunLength(q.waiting, func(f store.Fetch) uint32 { return f.Value.Size })
	bundle, q.waiting, q.running = q.waiting[:n], q.waiting[n:], q.running+1
	return bundle
}

// fetchBundle is fetch for a bundle. If one copy spoils the answer, each is fetched alone.
func (n *node) fetchBundle(l *life, bundle []store.Fetch) {
	downloads := make([]*download, len(bundle))
	defer func() {
		for _, d := range downloads {
			d.close()
		}
	}()
	err := n.readBundle(l.ctx, bundle, downloads)
	if !errors.Is(err, errNotHeld) && !errors.Is(err, errOtherBytes) {
		n.report(l, bundle, downloads, err)
		return
	}
	var singles errgroup.Group
	singles.SetLimit(singlesAtOnce)
	for _, f := range bundle {
		singles.Go(func() error { n.fetch(l, f); return nil })
	}
	_ = singles.Wait() // each has told the core
}

// readBundle makes a bundle's copies durable, with one sync if it can. The caller closes the downloads.
func (n *node) readBundle(ctx context.Context, bundle []store.Fetch, downloads []*download) error {
	run, size := make([]wire.RunCopy, len(bundle)), 0
	for i, f := range bundle {
		run[i] = wire.RunCopy{Channel: f.Channel.Name, Track: f.Track, Slot: f.Slot, Digest: f.Value.Digest}
		size += int(f.Value.Size)
	}
	err := n.read(ctx, bundle[0], wire.RunPath(run), size, func(body io.Reader) (err error) {
		for i, f := range bundle {
			if downloads[i], err = n.newDownload(int(f.Value.Size)); err != nil {
				return err
			}
			if err := downloads[i].expect(body, f.Value); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var commits errgroup.Group
	for _, d := range downloads {
		commits.Go(d.commit)
	}
	return commits.Wait()
}
