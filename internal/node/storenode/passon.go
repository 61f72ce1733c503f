package storenode

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// PassOn lets an encoder keep its address while its channel moves between the stores of its site.
func (h ingestHost) PassOn(ref store.Ref) ingest.Draft {
	if p := h.passingOf(ref); p != nil {
		return p
	}
	return nil
}

// Kept also passes on a copy that this store has taken in place of the one that the cluster file names. A store
// that is out of touch cannot tell a late move from one that was decided without it, and after that the other
// store speaks for the site. A failure costs nothing more: the copy is durable here, and is offered or lent.
func (h ingestHost) Kept(ref store.Ref, c ingest.Copy) {
	p := h.passingOf(ref)
	if p == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), ref.Channel.Duration())
		defer cancel()
		copies := []found{{ref: ref, want: c.Value.Digest}}
		p.segment = make([]byte, c.Value.Size)
		if h.lookUp(copies) == nil && h.readCopies(ctx, p.segment, copies, wire.Live) == nil {
			_ = p.deliver(ctx, c.Init)
		}
	}()
}

// passingOf returns nil unless the cluster file gives the slot to another store.
func (n *node) passingOf(ref store.Ref) *passing {
	lineup := n.lineup.Load()
	owner, known := lineup.stores[lineup.cluster.Tenures(lineup.self.Site, ref.Channel).At(ref.Slot).Store]
	if !known || owner.Name == n.name {
		return nil
	}
	return &passing{node: n, ref: ref, to: owner}
}

// passing is a copy for another store. It goes once it is whole, so that a store which is slow or
// restarting holds up nothing meanwhile, and can be asked again.
type passing struct {
	node    *node
	ref     store.Ref
	to      config.Store
	segment []byte
}

func (p *passing) Write(b []byte) error { p.segment = append(p.segment, b...); return nil }
func (p *passing) Pause() error         { return nil }
func (p *passing) Close()               {}

// Save tries for a slot's length, after which the encoder's next copy is due.
func (p *passing) Save(c ingest.Copy, done func(store.Location, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), p.ref.Channel.Duration())
	defer cancel()
	err := p.deliver(ctx, c.Init)
	if all, key := &p.node.partialUploads, partialUploadKeyOf(p.ref); err == nil {
		all.remove(key, all.numbers(key))
	}
	done(store.Location{}, err)
}

// deliver sends the copy until the other store takes it or refuses it for good, or ctx's deadline is near.
func (p *passing) deliver(ctx context.Context, init []byte) error {
	err := p.send(ctx, init)
	for deadline, _ := ctx.Deadline(); err != nil && causeOf(err).Status >= http.StatusInternalServerError && time.Until(deadline) > 2*ingest.RecheckEvery; {
		time.Sleep(ingest.RecheckEvery)
		err = p.send(ctx, init)
	}
	return err
}

func (p *passing) send(ctx context.Context, init []byte) error {
	const maxAnswer = 1 << 10
	url := "https://" + p.to.Address + ingestPrefix + p.ref.Channel.Name + "/" + p.ref.Channel.Tracks[p.ref.Track].Name
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, io.MultiReader(bytes.NewReader(init), bytes.NewReader(p.segment)))
	if err != nil {
		return err
	}
	response, err := p.node.creds.Client(p.to.Name).Do(request)
	if err != nil {
		return fmt.Errorf("passing slot %d on to %s: %w", p.ref.Slot, p.to.Name, err)
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)); response.StatusCode != http.StatusOK {
		return refuse(response.StatusCode, "%s refused slot %d, which was passed on to it: %s", p.to.Name, p.ref.Slot, bytes.TrimSpace(answer))
	}
	return nil
}
