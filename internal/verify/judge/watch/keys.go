package watch

import (
	"context"
	"net/http"
	"path"

	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/parse"
)

// Sites keep a protected channel's media clear, so what viewers get is not a site's copy. With Clear Key, the judge fetches
// each key as a viewer would, and compares the decrypted samples. It has no DRM's keys, and then compares the samples' sizes.

// needKey reads an entry's key, if it has one that is not known yet, and reports whether its body can be compared.
func (w *Watcher) needKey(ctx context.Context, l *log, e judge.Entry, origin int, purpose judge.Purpose) bool {
	if l.hasKey(e) {
		return true
	}
	w.pools[origin].get(ctx, l.keyPath(e), func(r reply) { l.key(e, r, origin, purpose) })
	return l.hasKey(e)
}

func (l *log) keyPath(e judge.Entry) string { return path.Join(l.path, e.Key) }

func (l *log) hasKey(e judge.Entry) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, known := l.keys[e.Key]
	return known || e.Key == ""
}

// key takes what an origin served as an entry's key. A failure is recorded as one to serve the segment.
func (l *log) key(e judge.Entry, r reply, origin int, purpose judge.Purpose) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.status != http.StatusOK {
		l.playlist.Reads = append(l.playlist.Reads, readOf(r, e.Slot, origin, purpose))
		return
	}
	var secret [16]byte
	copy(secret[:], r.body)
	l.keys[e.Key] = secret
}

// decrypted returns a body that an origin has served, in the clear if its key is known. The caller holds l.mu.
func (l *log) decrypted(e judge.Entry, body []byte) []byte {
	if e.Key == "" {
		return body
	}
	return parse.Decrypted(body, l.inits[e.Init], l.keys[e.Key])
}

// essence returns the judge.Read.Essence of a site's copy.
func (l *log) essence(e judge.Entry, body []byte) uint64 {
	switch {
	case l.channel.Protected && e.Key == "":
		return parse.Outline(body)
	case l.channel.Protected || l.channel.Cut:
		return parse.Essence(body)
	}
	return 0
}
