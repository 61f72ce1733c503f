package watch

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/parse"
)

const (
	flawsKept   = 4
	keptEvery   = judge.Time(500 * time.Millisecond)
	parsedLimit = 8 // manifests whose parse is remembered; regions send the same bytes
)

// listing is what a manifest that has been parsed lists.
type listing struct{ first, last, edition int64 }

// servedInit is an init segment's name at one origin.
type servedInit struct {
	name   string
	origin int
}

// log gathers one judge.Playlist from all of this process's viewers.
type log struct {
	path    string // of the track's folder
	folder  string // inside that, of its slots' files
	track   int
	channel *judge.Channel

	grid     *judge.Grid
	followed []int // origins

	mu        sync.Mutex
	playlist  judge.Playlist        // what has not been written out
	entries   map[int64]judge.Entry // the latest word on each recent slot
	first     int64                 // the oldest slot of the first live answer
	parsed    map[uint64]listing
	bodies    map[int64]uint64 // the hash last recorded for a slot
	newest    judge.Answer
	kept      judge.Time            // when the last answer that was kept was asked for
	refused   map[int16]judge.Time  // the same, of each origin's refusals
	inits     map[string]parse.Init // by name
	initsRead map[servedInit]bool
	keys      map[string][16]byte // by judge.Entry.Key
}

func newLog(ch *judge.Channel, track int, dash bool) *log {
	var folder string
	if ch.Cut {
		folder = parse.PartFolder
	}
	return &log{
		folder: folder, channel: ch,
		path:     "/live/" + ch.Name + "/" + ch.Tracks[track].Name + "/",
		track:    track,
		playlist: judge.Playlist{Track: track, DASH: dash, Parts: ch.Cut},
		grid:     judge.NewGrid(ch, &ch.Tracks[track]),
		entries:  map[int64]judge.Entry{}, parsed: map[uint64]listing{}, bodies: map[int64]uint64{},
		refused: map[int16]judge.Time{}, inits: map[string]parse.Init{}, initsRead: map[servedInit]bool{}, keys: map[string][16]byte{},
	}
}

func answerOf(r reply, origin int) judge.Answer {
	return judge.Answer{Sent: r.sent, Got: r.got, Last: -1, Hash: xxh3.Hash(r.body), Origin: int16(origin), Status: r.status}
}

// live records an answer to a request for the live playlist. It also returns the entries that nobody
// had seen before, unless they are in the first answer of all, or older. Nobody knows how long ago those were listed.
func (l *log) live(r reply, origin int, follower bool) (a judge.Answer, fresh []judge.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known, started := len(l.playlist.Entries), l.newest.Status != 0
	a = l.read(r, origin, true)
	if a.Follower = follower; !r.abandoned {
		l.add(a)
	}
	if !started {
		l.first = a.First
		return a, nil
	}
	return a, slices.DeleteFunc(slices.Clone(l.playlist.Entries[known:]), func(e judge.Entry) bool { return e.Slot < l.first })
}

// rewind records an answer to a request with a start.
func (l *log) rewind(r reply, origin int, from, to int64, final bool) judge.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.read(r, origin, false)
	if !r.abandoned {
		l.playlist.Rewinds = append(l.playlist.Rewinds, judge.Rewind{Answer: a, From: from, To: to, Final: final})
	}
	return a
}

// dash records one track's part of an MPD.
func (l *log) dash(a judge.Answer, entries []judge.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(entries) > 0 {
		a.First, a.Last = entries[0].Slot, entries[len(entries)-1].Slot
	}
	l.enter(entries)
	l.add(a)
}

// read parses an HLS answer. One that does not parse counts as no answer.
func (l *log) read(r reply, origin int, live bool) judge.Answer {
	a := answerOf(r, origin)
	if a.Status != http.StatusOK {
		return a
	}
	listed, ok := l.parsed[a.Hash]
	if !ok {
		var entries []judge.Entry
		var err error
		if listed, entries, err = l.parse(r.body, live); err != nil {
			l.flaw(err)
			a.Status = 0
			return a
		}
		if len(l.parsed) == parsedLimit {
			clear(l.parsed)
		}
		l.parsed[a.Hash] = listed
		l.enter(entries)
	}
	a.First, a.Last, a.Edition = listed.first, listed.last, 2*listed.edition
	if hasEnded(r.body) {
		a.Edition++ // an end that falls in a pause is decided after its last slot, and must not be taken back either
	}
	return a
}

func hasEnded(playlist []byte) bool { return bytes.HasSuffix(playlist, []byte("#EXT-X-ENDLIST\n")) }

// parse reads a playlist's segments, or for a log of parts, its parts.
func (l *log) parse(text []byte, live bool) (listing, []judge.Entry, error) {
	segments, err := parse.HLS(text)
	if err != nil {
		return listing{}, nil, err
	}
	if l.channel.Split {
		listed, segments := l.ofSplit(text, segments, live)
		return listed, segments, nil
	}
	first, last := segments[0].Slot, segments[len(segments)-1].Slot
	if !live || !l.channel.ListsParts() {
		return listing{first, last, last}, segments, nil
	}
	parts, err := parse.Parts(text, l.channel.Parts)
	if err != nil {
		return listing{}, nil, err
	}
	lastPart := parts[len(parts)-1].Slot
	if l.channel.Cut {
		return listing{l.channel.Slots(first), lastPart, lastPart}, parts, nil
	}
	return listing{first, last, lastPart}, segments, nil
}

// ofSplit is the rest of parse for an output that splits. It leaves out the segments that are as they are only because a recording starts or ends there.
func (l *log) ofSplit(text []byte, segments []judge.Entry, live bool) (listing, []judge.Entry) {
	listed := listing{first: segments[0].Slot, last: segments[len(segments)-1].Slot}
	if hasEnded(text) && segments[len(segments)-1].Until == l.grid.Name(listed.last) {
		segments, listed.last = segments[:len(segments)-1], listed.last-1
	}
	if !live {
		segments = segments[min(judge.SplitLookBack, len(segments)):]
	}
	newestParts := bytes.Count(text[bytes.LastIndex(text, []byte("#EXTINF:")):], []byte("#EXT-X-PART:"))
	listed.edition = (listed.last+1)*2*max(l.channel.Parts, 1) + int64(newestParts)
	return listed, segments
}

func (l *log) flaw(err error) {
	if len(l.playlist.Flaws) < flawsKept {
		l.playlist.Flaws = append(l.playlist.Flaws, err.Error())
	}
}

func (l *log) enter(entries []judge.Entry) {
	for _, e := range entries {
		if old, ok := l.entries[e.Slot]; !ok || old != e {
			l.entries[e.Slot] = e
			l.playlist.Entries = append(l.playlist.Entries, e)
		}
	}
}

// add keeps an answer unless it repeats the newest so far, which can neither be a step back nor time
// a slot. The judge times an MPD by when it was asked for, so some repeats of those are kept.
func (l *log) add(a judge.Answer) {
	switch {
	case a.Status == http.StatusNotFound && l.grid.SlotAt(a.Sent) <= l.channel.Carrying(l.track).First+l.channel.Slots(l.channel.Delay):
		return // it is not on air yet
	case a.Status != http.StatusOK:
		l.playlist.Refused++
		// Viewers who are refused try again at once, so only some of the refusals are kept.
		if a.Refusal() && a.Sent >= l.refused[a.Origin]+keptEvery {
			l.refused[a.Origin] = a.Sent
			l.playlist.Answers = append(l.playlist.Answers, a)
		}
		return
	case !a.Follower && a.Hash == l.newest.Hash && (!l.playlist.DASH || a.Sent < l.kept+keptEvery):
		l.playlist.RepeatedAnswers++
		return
	case a.Edition > l.newest.Edition || l.newest.Status == 0:
		l.newest = a
	}
	l.kept = a.Sent
	l.playlist.Answers = append(l.playlist.Answers, a)
}

// drain hands over what has been gathered, or nil if there is nothing, and forgets the slots that
// lie more than keep behind the edge.
func (l *log) drain(keep int64) *judge.Playlist {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.entries, func(slot int64, _ judge.Entry) bool { return slot < l.newest.Last-keep })
	maps.DeleteFunc(l.bodies, func(slot int64, _ uint64) bool { return slot < l.newest.Last-keep })
	clear(l.parsed) // or a manifest that came again would not bring its entries back
	p := l.playlist
	l.playlist = judge.Playlist{Track: p.Track, DASH: p.DASH, Parts: p.Parts}
	p.Followed = l.followed
	if len(p.Followed)+len(p.Answers)+len(p.Rewinds)+len(p.Reads)+len(p.Flaws)+p.RepeatedAnswers+p.RepeatedReads+p.Refused == 0 {
		return nil
	}
	return &p
}

// entry returns what was listed for a slot.
func (l *log) entry(slot int64) (judge.Entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, ok := l.entries[slot]
	return e, ok
}

// edge returns the newest live answer.
func (l *log) edge() judge.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.newest
}

func readOf(r reply, slot int64, place int, purpose judge.Purpose) judge.Read {
	return judge.Read{
		Slot: slot, Sent: r.sent, Got: r.got, Hash: xxh3.Hash(r.body), Size: int32(len(r.body)),
		Status: r.status, Cause: r.cause, Place: int16(place), Purpose: purpose,
	}
}

// body records what an origin served for a slot. Only the first of equal bodies is parsed and kept.
func (l *log) body(e judge.Entry, read judge.Read, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.Status == http.StatusOK {
		if hash, ok := l.bodies[read.Slot]; ok && hash == read.Hash {
			l.playlist.RepeatedReads++
			return
		}
		l.bodies[read.Slot] = read.Hash
		read.Shape = parse.Segment(body, l.inits[e.Init])
		plain := l.decrypted(e, body)
		read.Essence, read.Shape.Black = l.essence(e, plain), parse.Black(plain)
	}
	l.playlist.Reads = append(l.playlist.Reads, read)
}

// init records what an origin served as the init segment of that name.
func (l *log) init(name string, r reply, origin int, purpose judge.Purpose) {
	read := readOf(r, judge.InitSlot, origin, purpose)
	read.Init = name
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.Status == http.StatusOK {
		l.inits[name], l.initsRead[servedInit{name, origin}] = parse.ParseInit(r.body), true
		read.Shape.Timescale, read.Shape.Encrypted = l.inits[name].Timescale, l.inits[name].IsProtected()
	}
	l.playlist.Reads = append(l.playlist.Reads, read)
}

// content returns that of the body which a region has served for a slot, or 0.
func (l *log) content(slot int64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range slices.Backward(l.playlist.Reads) {
		if r.Slot == slot && !r.Copy && r.Status == http.StatusOK {
			return r.Content()
		}
	}
	return 0
}

func (l *log) copies(reads []judge.Read) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.playlist.Reads = append(l.playlist.Reads, reads...)
}

func (l *log) hasInit(name string, origin int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.initsRead[servedInit{name, origin}]
}

// initNames returns the name of every init segment that has been read, and that of the track's first
// if it has had any. On a protected channel, that one expires with the first slot, which has its key.
func (l *log) initNames() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	names := slices.Sorted(maps.Keys(l.inits))
	if len(names) > 0 && !l.channel.Protected && !slices.Contains(names, judge.FirstInit) {
		names = append(names, judge.FirstInit)
	}
	return names
}

func (l *log) segmentPath(e judge.Entry) string {
	if e.IsCut() {
		return fmt.Sprintf("%s%s%d-%d.m4s", l.path, parse.CutFolder, e.Name, e.Until)
	}
	return fmt.Sprintf("%s%s%d.m4s", l.path, l.folder, e.Name)
}

// playlistPath asks for a playlist that lists the slot, or for the current one if slot is 0.
func (l *log) playlistPath(slot int64) string {
	switch parts := l.channel.Parts; {
	case slot == 0:
		return l.path + "media.m3u8"
	case l.channel.Cut:
		return fmt.Sprint(l.path, "media.m3u8?_HLS_msn=", slot/parts, "&_HLS_part=", slot%parts)
	}
	return fmt.Sprint(l.path, "media.m3u8?_HLS_msn=", slot)
}
