package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/encoder"
	"lockstep/internal/outcome"
)

// uploadPatience is how long past a segment's length an encoder waits for an answer.
const uploadPatience = 3 * time.Second

// encoderNode hosts the production encoder. Its uploads are real CMAF.
type encoderNode struct {
	*process
	site     *site
	core     *encoder.Encoder
	requests map[*encoder.Upload]*request
	retuned  bool // it runs with other settings, so its init segments differ
}

func (w *world) newEncoder(s *site, name string) *encoderNode {
	e := &encoderNode{process: w.newProcess(name, int(s.index)), site: s}
	e.node = e
	return e
}

func (e *encoderNode) boot() {
	e.requests = map[*encoder.Upload]*request{}
	e.core = encoder.New(encoder.Options{Cluster: e.settings(), Name: e.name, Send: e.upload, MinPart: e.minPart, Log: e.log.With("node", e.name)})
	e.every(encoder.TickEvery, func() { e.core.Tick(e.instant()) })
}

func (e *encoderNode) die() {
	for _, s := range e.stores {
		for _, r := range slices.Clone(s.requests) {
			if r.from == e {
				s.later(ms, r.abort)
			}
		}
	}
}

func (e *encoderNode) reload()                { e.core.Reconfigure(e.settings()) }
func (e *encoderNode) receive(string, []byte) {}

func (e *encoderNode) upload(p encoder.Part) {
	r := e.requests[p.Upload]
	if r == nil {
		r = &request{from: e, life: e.life, upload: p.Upload, to: e.processes[p.Store].node.(*storeNode), retuned: e.retuned}
		e.requests[p.Upload] = r
		r.storeLife = r.to.life
		e.later(p.Channel.Duration()+uploadPatience, func() { r.answer(encoder.NoAnswer) })
	}
	if !r.to.up || r.to.life != r.storeLife || !e.net.open(e.place, e.place) {
		r.answer(encoder.NoAnswer)
		return
	}
	body := p.Append(nil)
	if p.Init && e.retuned {
		body = retune(body)
	}
	r.to.later(e.net[e.place][e.place].delay, func() { r.take(p, body) })
}

// retune makes a valid init segment that differs: it has an empty box after its first.
func retune(init []byte) []byte {
	return slices.Insert(slices.Clone(init), int(binary.BigEndian.Uint32(init)), []byte("\x00\x00\x00\x08free")...)
}

// initOf returns the init segment that a copy needs.
func (ch *channel) initOf(track int, retuned bool) outcome.Value {
	if retuned {
		return outcome.Of(retune(ch.inits[track]))
	}
	return outcome.Of(ch.inits[track])
}
