package health

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/store/commit"
)

// StampRecord is the kind of record that has what a store has witnessed of a peer. The number and layout are a released format.
const StampRecord uint8 = 2

// GivingUp names, by their times, the last recoveries in which this store and a peer went on without each other.
type GivingUp struct {
	Ours   uint64 // this store gave the peer up; 0 if it never has
	Theirs uint64 // the peer has said that it gave this store up
}

// AppendStamp adds the peer's record to b.
func (p *Peer) AppendStamp(b []byte) []byte {
	p.savedStamp = p.Stamp
	return commit.Append(b, StampRecord, func(c *codec.Coder) {
		codec.Bytes(c, &p.Name)
		p.code(c)
	})
}

// AppendChanged adds the records of the peers whose stamps have changed since they were last saved.
func (r *Roster) AppendChanged(b []byte) []byte {
	for _, p := range r.all {
		if p.Stamp != p.savedStamp {
			b = p.AppendStamp(b)
		}
	}
	return b
}

// Replay reads a StampRecord.
func (r *Roster) Replay(c *codec.Coder) {
	var name string
	codec.Bytes(c, &name)
	r.Add(name).code(c)
}

func (p *Peer) code(c *codec.Coder) {
	p.Stamp.Code(c)
	if c.Version != 1 && c.Later() {
		codec.Uint(c, &p.GivingUp.Ours)
		codec.Uint(c, &p.GivingUp.Theirs)
	}
}
