package storenode

import (
	"slices"
	"testing"
	"testing/synctest"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

func TestAnInboxKeepsOrderUntilItIsEmptyAndThenMakesWay(t *testing.T) {
	var b inboxes
	b.open()
	first, second := new(store.Envelope), new(store.Envelope)
	add := func(from string, e *store.Envelope, overworked, wantQueued, wantFirst bool) {
		t.Helper()
		if queued, isFirst := b.add(from, e, overworked); queued != wantQueued || isFirst != wantFirst {
			t.Fatalf("queued is %t, and first %t", queued, isFirst)
		}
	}
	add("a", first, false, false, false)
	add("a", first, true, true, true)
	add("b", first, false, false, false)
	left := b.take("a", nil)
	add("a", second, false, true, false) // it must not pass the one that is being heard
	if left = b.take("a", left); !slices.Equal(left, []*store.Envelope{first, second}) {
		t.Fatalf("it has %v", left)
	}
	b.take("a", nil)
	add("a", first, false, false, false)
}

func TestAFullInboxHoldsItsLinkUpUntilItsEnvelopesAreHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b inboxes
		b.open()
		large, err := store.OpenEnvelope("a", wire.Seal(wire.Header{}, wire.Append(nil, wire.Topic{}, &wire.Init{Bytes: make([]byte, maxUnheard/16)})))
		if err != nil {
			t.Fatal(err)
		}
		added := make(chan struct{}, 20)
		go func() {
			for range cap(added) {
				b.add("a", large, true)
				added <- struct{}{}
			}
		}()
		synctest.Wait()
		b.take("a", nil)
		if synctest.Wait(); len(added) != 16 {
			t.Errorf("%d envelopes wait", len(added))
		}
		b.take("a", nil)
		if synctest.Wait(); len(added) != cap(added) {
			t.Errorf("only %d were read", len(added))
		}
	})
}
