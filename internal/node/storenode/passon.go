package storenode

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cmsd"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// PassOn lets an encoder keep its address while its channel moves between the stores of its site.
func (h ingestHost) PassOn(ref store.Ref) ingest.Draft {
	var to string
	h.voter.current().read(func(core *store.Store, _ timeline.Instant) { to = core.Recipient(ref) })
	if p := h.passingTo(to, ref); p != nil {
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
			_ = p.deliver(ctx, c)
		}
	}()
}

// passingOf returns nil unless the cluster file gives the slot to another store.
func (n *node) passingOf(ref store.Ref) *passing {
	return n.passingTo(n.lineup.Load().tenures(ref.Channel).At(ref.Slot).Store, ref)
}

// passingTo returns nil unless the name is another store's.
func (n *node) passingTo(name string, ref store.Ref) *passing {
	owner, known := n.lineup.Load().stores[name]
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
	err := p.deliver(ctx, c)
	if planned := p.node.passingOf(p.ref); err != nil && planned != nil && planned.to.Name != p.to.Name && causeOf(err).Status == http.StatusNotFound {
		planned.segment = p.segment
		err = planned.deliver(ctx, c) // its successor cannot answer for the slot yet, and a 404 would make the encoder drop it
	}
	if all, key := &p.node.partialUploads, partialUploadKeyOf(p.ref); err == nil {
		all.remove(key, all.numbers(key))
	}
	done(store.Location{}, err)
}

// deliver sends the copy until the other store takes it or refuses it for good, or ctx's deadline is near.
func (p *passing) deliver(ctx context.Context, c ingest.Copy) error {
	url := "https://" + p.to.Address + ingestPrefix + p.ref.Channel.Name + "/" + p.ref.Channel.Tracks[p.ref.Track].Name
	header := http.Header{wire.FlawsHeader: {strconv.Itoa(int(c.Flaws))}}
	if c.Evidence.Stated() {
		header.Set(cmsd.Header, cmsd.Format(c.Evidence))
	}
	err := persist(ctx, ingest.RecheckEvery, func() error {
		return p.node.put(ctx, p.to.Name, url, header, io.MultiReader(bytes.NewReader(c.Init), bytes.NewReader(p.segment)))
	})
	if err != nil {
		return fmt.Errorf("passing slot %d on to %s: %w", p.ref.Slot, p.to.Name, err)
	}
	return nil
}

// flawsOf returns those of the copy in a request, if that is passed on.
func flawsOf(r *http.Request, passed bool) outcome.Flaws {
	if !passed {
		return 0
	}
	flaws, _ := strconv.ParseUint(r.Header.Get(wire.FlawsHeader), 10, 8) // an older store sends none
	return outcome.Flaws(flaws)
}

// persist calls try, with a pause between tries, until it succeeds or is refused for good, or ctx's deadline is near.
func persist(ctx context.Context, pause time.Duration, try func() error) error {
	err := try()
	for deadline, _ := ctx.Deadline(); mayRetry(err) && time.Until(deadline) > 2*pause; {
		time.Sleep(pause)
		err = try()
	}
	return err
}

// mayRetry reports whether a request to another store has failed, and was not refused for good.
func mayRetry(err error) bool {
	return err != nil && causeOf(err).Status >= http.StatusInternalServerError
}

// put sends a body to another store, and returns its refusal if there is one.
func (n *node) put(ctx context.Context, store, url string, header http.Header, body io.Reader) error {
	const maxAnswer = 1 << 10
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, body)
	if err != nil {
		return err
	}
	request.Header = header
	response, err := n.creds.Client(store).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusAccepted {
		return refuse(response.StatusCode, "it was refused there: %s", bytes.TrimSpace(answer))
	}
	return nil
}
