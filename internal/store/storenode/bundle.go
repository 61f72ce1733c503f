package storenode

import (
	"fmt"
	"io"
	"slices"

	"github.com/panjf2000/gnet/v2/pkg/pool/byteslice"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/store"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// singlesAtOnce bounds the connections that a failed bundle takes.
const singlesAtOnce = 16

// bundle is small fetches from one peer, at one priority, that share a request. A request costs both
// stores more than a small segment does, and a pause leaves tens of thousands to fetch.
type bundle struct {
	fetches []store.Fetch
	size    int
}

func bundles(fetches []store.Fetch) (all []*bundle) {
	for _, f := range fetches {
		i := slices.IndexFunc(all, func(b *bundle) bool {
			return len(b.fetches) < wire.MaxRun && b.size+int(f.Value.Size) <= wire.MaxRunBytes &&
				b.fetches[0].From == f.From && b.fetches[0].Background == f.Background
		})
		if i < 0 {
			i, all = len(all), append(all, new(bundle))
		}
		all[i].fetches, all[i].size = append(all[i].fetches, f), all[i].size+int(f.Value.Size)
	}
	return all
}

// fetchBundle is fetch for a bundle. One copy can spoil the answer, so after any failure each is fetched alone.
func (n *node) fetchBundle(l *life, b *bundle) {
	answer := byteslice.Get(b.size)
	defer byteslice.Put(answer)
	path := []byte("/runs?copies=")
	for _, f := range b.fetches {
		path = fmt.Appendf(path, "%s/%d.%d.%s,", f.Channel.Name, f.Track, f.Slot, f.Value.Digest)
	}
	downloads := make([]*download, len(b.fetches))
	err := n.read(l.ctx, b.fetches[0], string(path[:len(path)-1]), b.size, func(body io.Reader) error {
		size, err := io.ReadFull(body, answer)
		n.fetched.Add(int64(size))
		return err
	})
	if err == nil {
		err = n.save(b, answer, downloads)
	}
	if err == nil {
		l.tell(func(core *store.Store, now timeline.Instant) {
			for i, f := range b.fetches {
				core.Fetched(f, downloads[i].at, now)
			}
		})
	}
	for _, d := range downloads {
		d.close()
	}
	if err != nil {
		var singles errgroup.Group
		singles.SetLimit(singlesAtOnce)
		for _, f := range b.fetches {
			singles.Go(func() error { n.fetch(l, f); return nil })
		}
		_ = singles.Wait() // each has told the core
	}
}

// save makes a bundle's copies durable, with one sync if it can. The caller closes the downloads.
func (n *node) save(b *bundle, answer []byte, downloads []*download) (err error) {
	for i, f := range b.fetches {
		if downloads[i], err = n.newDownload(int(f.Value.Size)); err != nil {
			return err
		}
		if _, err := downloads[i].Write(answer[:f.Value.Size]); err != nil {
			return err
		}
		if answer = answer[f.Value.Size:]; downloads[i].hasher.Value() != f.Value {
			return errOtherBytes
		}
	}
	var commits errgroup.Group
	for _, d := range downloads {
		commits.Go(d.commit)
	}
	return commits.Wait()
}
