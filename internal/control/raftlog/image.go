package raftlog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
)

// An image is a member's whole state as one stream: Raft's snapshots are images, and so are the copies that a recovery
// reads. It is a line of JSON and then what the state machine wrote, in zstd with a checksum.

const (
	imageVersion = 1
	maxImageHead = 512 << 20
	// imageWindow is how far back zstd looks. With its default, each image that is being written takes 16 MiB.
	imageWindow = 256 << 10
)

type imageHead struct {
	Version int    `json:"version"`
	Ledger  ledger `json:"ledger"`
	// Blank says that the machine is as it was before any entry, and that no bytes of its follow.
	Blank bool `json:"blank,omitempty"`
	// Tail is the commands in the member's log that it had not applied. Any of them may have been confirmed by a
	// member that is now lost, so a recovery applies them all. Snapshots have none.
	Tail []tailEntry `json:"tail,omitempty"`
	Last chain.LogID `json:"last"` // of the member's log
	// Cluster is set in the copies that leave the member.
	Cluster string `json:"cluster,omitempty"`
}

type tailEntry struct {
	ID   chain.LogID `json:"id"`
	Data []byte      `json:"data"`
}

// report describes the image as its member would have described itself.
func (h imageHead) report() membership.Report {
	return membership.Report{Generation: h.Ledger.History.Now.Generation, Last: h.Last, Applied: h.Ledger.History.Now}
}

// image is a state that has been captured, and can be written out at leisure.
type image struct {
	head    imageHead
	machine func(io.Writer) error // nil if the head says Blank
}

var errNoState = errors.New("this member has no state")

func (r *replica) capture() (image, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.History.Now == (chain.Position{}) {
		return image{}, errNoState
	}
	captured := image{head: imageHead{Version: imageVersion, Ledger: r.ledger, Last: r.Applied}}
	err := flight.Contain(func() error {
		captured.machine = r.machine.Snapshot()
		return nil
	})
	return captured, err
}

func (i image) write(w io.Writer) error {
	// One thread at the fastest level: the member shares its host with a store.
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(imageWindow))
	if err != nil {
		return err
	}
	err = json.NewEncoder(compressed).Encode(i.head)
	if err == nil && !i.head.Blank {
		err = flight.Contain(func() error { return i.machine(compressed) })
	}
	return errors.Join(err, compressed.Close())
}

// readImage calls use with an image's head and the rest of it, and then checks the checksum.
func readImage(from io.Reader, use func(head imageHead, machine io.Reader) error) error {
	plain, err := zstd.NewReader(from, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer plain.Close()
	limited := &io.LimitedReader{R: plain, N: maxImageHead}
	in := bufio.NewReader(limited)
	line, err := in.ReadBytes('\n')
	if err != nil {
		return fmt.Errorf("this is no whole image of the control log: %w", err)
	}
	limited.N = 1<<63 - 1
	var head imageHead
	err = json.Unmarshal(line, &head)
	if err != nil {
		return fmt.Errorf("this is no image of the control log: %w", err)
	}
	if head.Version != imageVersion {
		return fmt.Errorf("the image has version %d, and this release reads version %d", head.Version, imageVersion)
	}
	err = use(head, in)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, in)
	return err
}

// restore replaces the state by an image's, tail and all, unless the replica is already further on in that generation.
// After an error the replica claims nothing.
func (r *replica) restore(from io.Reader) error {
	var tail []tailEntry
	err := readImage(from, func(head imageHead, machine io.Reader) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		tail, r.unsaved = head.Tail, 0
		if r.History.Now.Generation == head.Ledger.History.Now.Generation && r.Applied.Index >= head.Ledger.Applied.Index {
			return nil
		}
		if head.Blank {
			machine = bytes.NewReader(r.blank)
		}
		r.setLedger(ledger{})
		err := flight.Contain(func() error { return r.machine.Restore(machine) })
		if err == nil {
			r.setLedger(head.Ledger)
		}
		return err
	})
	for i := 0; err == nil && i < len(tail); i++ {
		err = r.apply(tail[i].ID, tail[i].Data)
	}
	if err != nil {
		r.reset()
	}
	return err
}

// Load restores a new state machine from an image, such as a fork's or an archive's, and returns where that leaves it.
func Load(from []byte, machine StateMachine) (chain.Position, error) {
	r, err := newReplica(machine)
	if err != nil {
		return chain.Position{}, err
	}
	err = r.load(from)
	return r.position(), err
}

// load is restore from scratch. It starts again after each entry of the tail at which the machine panics.
func (r *replica) load(from []byte) error {
	r.reset()
	for {
		err := r.restore(bytes.NewReader(from))
		if !errors.Is(err, errPoisoned) {
			return err
		}
	}
}

// Summary is what an image says of itself.
type Summary struct {
	chain.Header
	History chain.History
	Time    time.Time // of its last entry
}

// Summarize returns an error unless an image is whole.
func Summarize(image []byte) (s Summary, err error) {
	err = readImage(bytes.NewReader(image), func(head imageHead, _ io.Reader) error {
		s = Summary{head.header(), head.Ledger.History, head.Ledger.Time}
		return nil
	})
	return s, err
}

func (h imageHead) header() chain.Header {
	return chain.Header{Cluster: h.Cluster, At: h.Ledger.History.Now, Covers: chain.WholeState}
}
