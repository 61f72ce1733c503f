package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/ingest"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// uploadPatience is how long past a segment's length an encoder waits for an answer.
const uploadPatience = 3 * time.Second

// encoderNode hosts the production encoder. Its uploads are real CMAF.
type encoderNode struct {
	*process
	site     *site
	core     *synthetic.Encoder
	folder   *folder // of its spool
	requests map[*synthetic.Upload]*request
	inits    map[madeTrack]outcome.Digest // of the init segment that each track's copies need
	stating  map[string]int               // the life of each store that has a progress report waiting
	retuned  bool                         // it runs with other settings, so its init segments differ
}

type madeTrack struct {
	channel uint64
	track   int
}

func (w *world) newEncoder(s *site, name string) *encoderNode {
	e := &encoderNode{process: w.newProcess(name, int(s.index)), site: s, folder: newFolder()}
	e.node = e
	return e
}

func (e *encoderNode) boot() {
	e.requests = map[*synthetic.Upload]*request{}
	e.inits, e.stating = map[madeTrack]outcome.Digest{}, map[string]int{}
	saved, _ := spool.Open(e.folder, func() (int64, error) { return 1 << 40, nil }) // a simulated folder can always be listed
	e.core = synthetic.New(synthetic.Options{
		Cluster: e.settings(), Name: e.name, Life: uint64(e.incarnation), Send: e.upload, State: e.state, MinPart: e.minPart,
		Spool: saved, Log: e.log.With("node", e.name),
	})
	e.every(synthetic.TickEvery, func() {
		e.core.Tick(e.instant())
		if _, err := saved.Work(e.instant().Proven(), nil); err != nil {
			e.tracef("%s cannot save its backlog: %v", e.name, err)
		}
	})
}

func (e *encoderNode) die() {
	for _, s := range e.stores {
		for _, r := range slices.Clone(s.requests) {
			if r.from == e {
				s.laterIn(e.lane(), ms, r.abort)
			}
		}
	}
}

func (e *encoderNode) reload()                { e.core.Reconfigure(e.settings()) }
func (e *encoderNode) receive(string, []byte) {}

func (e *encoderNode) upload(p synthetic.Part) {
	r, made := e.requests[p.Upload], madeTrack{p.Channel.ID(), p.Track}
	if r == nil {
		r = &request{from: e, incarnation: e.incarnation, upload: p.Upload, to: e.processes[p.Store].node.(*storeNode), run: e.runName(), needs: e.inits[made]}
		e.requests[p.Upload] = r
		if r.storeIncarnation = r.to.incarnation; r.to.up { // its kernel resets the connection if it dies, even with the request unread
			r.to.requests = append(r.to.requests, r)
		}
		e.later(p.Channel.SegmentDuration()+uploadPatience, func() { r.answer(synthetic.NoAnswer) })
	}
	if !r.to.up || r.to.incarnation != r.storeIncarnation || !e.net.open(e.place, e.place) {
		r.answer(synthetic.NoAnswer)
		return
	}
	body := p.Append(nil)
	if p.Init && e.retuned {
		body = retune(body)
	}
	if p.Init {
		e.inits[made] = digestOfInit(p, body)
	}
	if p.FromSpool() {
		e.mark("encoder: sends from its spool")
		r.run, r.needs, r.spooled = r.run+"-spool", digestOfInit(p, body), body
	}
	r.to.laterIn(e.lane(), e.net[e.place][e.place].delay, func() { r.take(p, body) })
}

// digestOfInit returns that of the init segment with which a body starts.
func digestOfInit(p synthetic.Part, body []byte) outcome.Digest {
	end := 0
	for range 2 { // ftyp and moov
		box, _ := cmaf.ReadBoxHeader(body[end:])
		end += int(box.Size)
	}
	canonical, _ := cmaf.Canonical(body[:end], p.Channel.Tracks[p.Track].Grid.Timescale, 0)
	return outcome.DigestOf(canonical)
}

// spooledHas reports whether a body from the spool is what some life of its encoder makes of those frames, with the copy's keyframes for splices.
func (r *request) spooledHas(c ingest.Copy, tokens []feed.Token) bool {
	var splices []int
	for position := range c.Value.Keyframes.Each {
		splices = append(splices, int(position))
	}
	site, node, _ := synthetic.Find(r.from.settings(), r.from.name)
	for life := r.incarnation; life > 0; life-- {
		coder, rest, found := synthetic.NewCoder(r.upload.Channel, r.upload.Track, site, node, uint64(life)).WithKeyframes(splices), r.spooled, true
		for from := 0; found && from < len(tokens); {
			end := coder.ChunkEnd(from, len(tokens))
			_, rest, found = bytes.Cut(rest, coder.AppendFrames(nil, c.Slot, from, tokens[from:end]))
			from = end
		}
		if found && bytes.HasPrefix(r.spooled, coder.Init()) {
			return true
		}
	}
	return false
}

// lane returns where its uploads wait at a store. One that makes no progress reports stands for an outside encoder.
func (e *encoderNode) lane() lane {
	if e.site.habits.NoProgressReports {
		return prompt
	}
	return uploading
}

// retune makes an init segment that means something else: pictures of a higher level, or sound in a language.
func retune(init []byte) []byte {
	const levelAt, languageAt, english = 7, 24, 0x15c7
	init = slices.Clone(init)
	if avcC := bytes.Index(init, []byte("avcC")); avcC >= 0 {
		init[avcC+levelAt]++
	} else {
		binary.BigEndian.PutUint16(init[bytes.Index(init, []byte("mdhd"))+languageAt:], english)
	}
	return init
}

// state posts progress reports. As on the real connection, the next post waits for the answer to the last.
func (e *encoderNode) state(to string, all []wire.ProgressReport) {
	s := e.processes[to].node.(*storeNode)
	incarnation, waiting := e.stating[to]
	if !s.up || waiting && incarnation == s.incarnation || !e.net.open(e.place, e.place) {
		return
	}
	stating, asker := e.stating, e.incarnation
	stating[to] = s.incarnation
	s.later(e.net[e.place][e.place].delay, func() {
		delete(stating, to)
		s.spend(time.Duration(len(all)) * messageCost / 6) // a real channel has six tracks
		s.core.BeginPost(e.name)
		var replies []wire.Reply
		backlogs := 0
		for _, st := range all {
			if cfg := s.loaded.Channel(s.channel(st.Channel).Name); cfg != nil && st.Fingerprint == s.fingerprint(cfg) {
				s.intake(cfg).progressSource.Yield(cfg, s.instant())
				s.core.State(cfg, store.Stated(e.name, st), s.instant())
				if reply, some := s.core.Reply(cfg); some {
					s.core.AnswerKept(cfg, st.Kept, &reply)
					replies = append(replies, reply)
					backlogs += min(len(reply.Done), 1)
				}
			}
		}
		s.spend(time.Duration(backlogs) * messageCost / 6)
		if e.incarnation == asker {
			e.later(ms/4, func() { e.core.Replied(to, replies) })
		}
	})
}
