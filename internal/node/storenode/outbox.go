package storenode

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/disk"
)

const outboxVersion = 1

// handover is a request to another store of the site. Its body has a checksum, which that store checks.
type handover struct {
	label
	run  string
	body []byte
}

// label is what the outbox has in memory of a handover.
type label struct {
	destination
	madeAt int64 // in Unix seconds
}

// destination is a store, and a track as "channel/track".
type destination struct{ to, path string }

func (h *handover) code(c *codec.Coder) {
	version := uint8(outboxVersion)
	codec.Uint(c, &version)
	c.Check(version == outboxVersion, "a handover's version")
	codec.Int(c, &h.madeAt)
	codec.Bytes(c, &h.to)
	codec.Bytes(c, &h.path)
	codec.Bytes(c, &h.run)
	codec.Bytes(c, &h.body)
}

// outbox keeps each handover of a partial upload or an init segment in a numbered file, until its store takes it or refuses it for good.
// The encoder has had a 200 for it, and that store cannot make a right copy without it.
type outbox struct {
	dir string

	mu      sync.Mutex
	waiting map[int64]label // the files that nothing is sending
	sending map[int64]label // those that have their first try
	last    int64
}

func (o *outbox) path(number int64) string {
	return filepath.Join(o.dir, strconv.FormatInt(number, 10))
}

// open finds those from before the store's start.
func (o *outbox) open(data string) {
	o.dir, o.waiting, o.sending = filepath.Join(data, "handovers"), map[int64]label{}, map[int64]label{}
	entries, _ := os.ReadDir(o.dir) // most stores never have one
	for _, e := range entries {
		number, err := strconv.ParseInt(e.Name(), 10, 64)
		if err != nil {
			_ = os.Remove(filepath.Join(o.dir, e.Name())) // a crash cut it short
			continue
		}
		o.last = max(o.last, number)
		h, err := o.read(number)
		if err == nil { // one that cannot be read is left for the next start
			o.waiting[number] = h.label
		}
	}
}

// add makes a handover durable. The caller has the first try, and must settle it.
func (o *outbox) add(h handover) (number int64, err error) {
	o.mu.Lock()
	o.last++
	number = o.last
	o.sending[number] = h.label
	o.mu.Unlock()

	var c codec.Coder
	h.code(&c)
	err = disk.MakeDir(o.dir)
	if err == nil {
		err = disk.WriteFile(o.path(number), c.Buf, 0o640)
	}
	if err != nil {
		o.settle(number, h.label, true) // even a failure may leave the file
	}
	return number, err
}

// settle deletes a handover that is done with, and leaves any other to be repeated.
func (o *outbox) settle(number int64, l label, done bool) {
	if done {
		_ = os.Remove(o.path(number)) // the next start finds one that stays
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.sending, number)
	if done {
		delete(o.waiting, number)
	} else {
		o.waiting[number] = l
	}
}

// owes reports whether a store has yet to take a handover about a channel.
func (o *outbox) owes(to, channel string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, labels := range []map[int64]label{o.sending, o.waiting} {
		for _, l := range labels {
			if l.to == to && strings.HasPrefix(l.path, channel+"/") {
				return true
			}
		}
	}
	return false
}

// repeat sends those that wait, oldest first, and drops those made before a time. A store that gives no answer
// is tried once in a round, and so is a track that its store refuses for now.
func (o *outbox) repeat(notBefore time.Time, send func(handover) error) {
	o.mu.Lock()
	waiting := maps.Clone(o.waiting)
	o.mu.Unlock()
	failed := map[destination]bool{}
	for _, number := range slices.Sorted(maps.Keys(waiting)) {
		entry := waiting[number]
		wholeStore := destination{to: entry.to}
		if entry.madeAt < notBefore.Unix() {
			o.settle(number, entry, true)
			continue
		}
		if failed[wholeStore] || failed[entry.destination] {
			continue
		}
		h, err := o.read(number)
		if err == nil {
			err = send(h)
		}
		switch {
		case !mayRetry(err):
			o.settle(number, entry, true)
		case h.body == nil: // it is this store's disk that failed
		case errors.As(err, new(refusal)):
			failed[entry.destination] = true
		default:
			failed[wholeStore] = true
		}
	}
}

func (o *outbox) read(number int64) (handover, error) {
	b, err := os.ReadFile(o.path(number))
	if err != nil {
		return handover{}, err
	}
	var h handover
	c := codec.Reader(b)
	h.code(c)
	if c.Err() != nil {
		return handover{}, c.Err()
	}
	return h, nil
}
