package storenode

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/trunk"
	"lockstep/test/sample"
)

func (s *site) fetchedBytes() int { return int(s.status().Counters.FetchedBytes) }

// collected is a trunk.Sink.
type collected struct {
	mu    sync.Mutex
	bytes []byte
}

func (c *collected) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes = append(c.bytes, p...)
	return len(p), nil
}

func (c *collected) End() error { return nil }

func (c *collected) is(want []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Equal(c.bytes, want)
}

// order asks the second site for a slot, as the first site's store.
func (c *cluster) order(t *testing.T, slot timeline.Slot, digest outcome.Digest) (*trunk.Transfer, *collected) {
	pool, got := trunk.NewPool(must(pki.Load(c.config.Current().Credentials, c.sites[0].Name))), new(collected)
	t.Cleanup(pool.Close)
	from := trunk.Peer{Name: c.sites[1].Name, Address: c.sites[1].Address}
	return pool.Ask(from, trunk.Live, trunk.Order{Channel: c.ch.ID(), Slot: slot, Digest: digest}, 1, got), got
}

func expectNotHeld(t *testing.T, what string, x *trunk.Transfer) {
	t.Helper()
	if _, err := x.Wait(t.Context(), time.Minute); !errors.Is(err, trunk.ErrNotHeld) {
		t.Errorf("%s ended with %v; want %v", what, err, trunk.ErrNotHeld)
	}
}

func TestADraftIsSentAsItGrows(t *testing.T) {
	c := startCluster(t)
	from, segment := c.sites[1], c.segment()
	chunks := segment.Chunks(4)
	transfer, got := c.order(t, segment.Slot, outcome.Digest{})
	upload, answered := from.stream()
	must(upload.Write(slices.Concat(chunks[:3]...)))
	eventually(t, "three chunks come while the upload is open", func() bool { return got.is(slices.Concat(chunks[:3]...)) })

	must(upload.Write(chunks[3]))
	must(0, upload.Close())
	from.expect(http.StatusOK, "", <-answered)
	whole := slices.Concat(chunks...)
	if digest := must(transfer.Wait(t.Context(), time.Minute)); !got.is(whole) || digest != outcome.DigestOf(whole) {
		t.Errorf("%d bytes came, with digest %v; want %d, with %v", len(got.bytes), digest, len(whole), outcome.DigestOf(whole))
	}
	if transfer, got = c.order(t, segment.Slot, outcome.DigestOf(whole)); must(transfer.Wait(t.Context(), time.Minute)).IsZero() || !got.is(whole) {
		t.Errorf("%d bytes of the saved copy came; want %d", len(got.bytes), len(whole))
	}
	from.expect(http.StatusForbidden, "", from.send(from.encoder, http.MethodPost, trunk.Path, nil))

	transfer, _ = c.order(t, segment.Slot-2, outcome.Digest{})
	expectNotHeld(t, "an older slot's draft", transfer)
	transfer, _ = c.order(t, segment.Slot, outcome.DigestOf(nil))
	expectNotHeld(t, "another copy", transfer)
	transfer, _ = c.order(t, segment.Slot+1, outcome.Digest{})
	transfer.Insist(outcome.DigestOf(whole))
	expectNotHeld(t, "a draft that is needed before it has begun", transfer)
}

func TestADraftThatEndsShortBreaksOff(t *testing.T) {
	c := startCluster(t)
	segment := c.segment()
	upload, _ := c.sites[1].stream()
	must(upload.Write(segment.Chunks(4)[0]))
	transfer, got := c.order(t, segment.Slot, outcome.Digest{})
	eventually(t, "the first chunk comes", func() bool { return got.is(segment.Chunks(4)[0]) })
	must(0, upload.Close())
	expectNotHeld(t, "a short draft", transfer)
}

// afterDifferingCopies returns the sender and receiver of a cluster that has seen its encoders differ,
// and the segment that the sender has begun to upload and the receiver to read. A real disk or processor
// that stalls for a moment rightly turns the route for some seconds, so it publishes until the route is the
// channel's own. The store's tests, which have no real clock, pin the slot from which that is.
func afterDifferingCopies(t *testing.T) (sender, receiver *site, begun sample.Segment, finish func()) {
	c := startCluster(t)
	order := c.config.Current().Preference(c.ch, 0)
	sender, receiver = c.sites[order[0]], c.sites[order[1]]
	publish := func() {
		begun = c.segment()
		for _, site := range order { // the third site's answer waits for the other two
			begun.Seed++
			c.sites[site].deliver(begun)
		}
		receiver.awaitState(begun.Slot, "media")
	}
	publish()
	publish()
	eventually(t, "bytes move before any site has a copy", func() bool {
		publish()
		begun.Slot++
		before, chunks := receiver.fetchedBytes(), begun.Chunks(2)
		upload, answered := sender.stream()
		must(upload.Write(chunks[0]))
		finish = func() {
			must(upload.Write(chunks[1]))
			must(0, upload.Close())
			<-answered
		}
		for began := time.Now(); time.Since(began) < c.ch.Duration(); time.Sleep(20 * time.Millisecond) {
			if receiver.fetchedBytes()-before == len(chunks[0]) {
				return true
			}
		}
		finish()
		return false
	})
	return sender, receiver, begun, finish
}

func TestDifferingBytesCrossAsTheyAreMadeAndOnlyOnce(t *testing.T) {
	_, receiver, segment, finish := afterDifferingCopies(t)
	before := receiver.fetchedBytes()
	finish()
	receiver.awaitState(segment.Slot, "media")
	receiver.expect(http.StatusOK, string(slices.Concat(segment.Chunks(2)...)), receiver.get(receiver.copyPath(segment.Slot)))
	if got := receiver.fetchedBytes() - before; got >= len(segment.Bytes()) {
		t.Errorf("%d more bytes moved, so the stream was of no use", got)
	}
}

func TestAStreamedCopyIsNotHeldBeforeItsSync(t *testing.T) {
	_, receiver, segment, finish := afterDifferingCopies(t)
	whole := slices.Concat(segment.Chunks(2)...)
	path, release := receiver.copyPath(segment.Slot)+"?digest="+outcome.DigestOf(whole).String(), receiver.mediaFault.hang(t)
	finish()
	time.Sleep(200 * time.Millisecond) // time for a fetch that does not wait
	receiver.expect(http.StatusNotFound, "", receiver.get(path))
	release()
	receiver.awaitState(segment.Slot, "media")
}

// The sender's first try is the one that is streamed, and its second the one that it offers.
func TestAStreamOfOtherBytesIsNotUsed(t *testing.T) {
	sender, receiver, segment, finish := afterDifferingCopies(t)
	segment.Seed++
	sender.deliver(segment)
	finish()
	receiver.awaitState(segment.Slot, "media")
	receiver.awaitCopy(segment)
}

func (s *site) written() int64 {
	_, rest, _ := strings.Cut(s.get("/metrics").body, "\nlockstep_store_written_bytes_total{log=\"media\"} ")
	text, _, _ := strings.Cut(rest, "\n")
	return int64(must(strconv.ParseFloat(text, 64)))
}

func (c *cluster) third() *site { return c.sites[c.config.Current().Preference(c.ch, 0)[2]] }

func TestTheThirdSiteWritesNoCopyThatIsNotNeeded(t *testing.T) {
	sender, _, segment, finish := afterDifferingCopies(t)
	third := sender.c.third()
	before := third.written()
	finish()
	segment.Seed++
	third.awaitState(segment.Slot, "media")
	third.deliver(segment)
	if wrote := third.written() - before; wrote != 0 {
		t.Errorf("it wrote %d bytes of media", wrote)
	}
}

func TestTheThirdSiteSavesItsCopyBeforeItAcknowledgesAnUndecidedSlot(t *testing.T) {
	sender, receiver, segment, _ := afterDifferingCopies(t)
	third := sender.c.third()
	segment.Seed++
	chunks := segment.Chunks(2)
	upload, answered := third.stream()
	must(upload.Write(chunks[0]))
	time.Sleep(100 * time.Millisecond) // so that it begins as a reserve
	sender.c.segment()                 // the slot ends
	sender.stop()
	receiver.stop()
	must(upload.Write(chunks[1]))
	must(0, upload.Close())
	third.expect(http.StatusOK, "", <-answered)
	third.stop()
	third.start(Options{})
	third.expect(http.StatusOK, string(slices.Concat(chunks...)), third.get(third.copyPath(segment.Slot)))
}

func TestTheThirdSiteSavesASmallCopyWithoutWaitingForTheOthers(t *testing.T) {
	sender, _, segment, finish := afterDifferingCopies(t)
	third := sender.c.third()
	before := third.written()
	segment.Seed, segment.Size = segment.Seed+1, minReserve/4
	upload, answered := third.stream()
	must(upload.Write(segment.Bytes()[:segment.Size/2]))
	time.Sleep(100 * time.Millisecond) // so that it begins while the slot is undecided
	finish()
	third.awaitState(segment.Slot, "media")
	must(upload.Write(segment.Bytes()[segment.Size/2:]))
	must(0, upload.Close())
	third.expect(http.StatusOK, "", <-answered)
	if third.written() == before {
		t.Error("it asked what the other sites had decided before it wrote the copy")
	}
}
