package wire

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Reply is what a store answers to a progress report, so that the encoder sends only what is of use, and to the store
// that votes. An encoder may ignore it. The lists are by track, like ProgressReport.Pending, and empty unless that shows a backlog.
type Reply struct {
	Channel uint64
	Done    [][]Pending // decided, and the store would not keep a copy
	Later   [][]Pending // another site is sending them. They stay pending, and are due with the first answer that leaves them out
	Urgent  [][]Pending // no other site has them, so they go with the live ones
	Voters  Voters
	Gaps    [][]Pending // those of Done that are gaps. A complete copy is no longer pending, and is sent last, as a late copy
	// Published has, for a channel with a feed, the Colour and Aspect of each video track that has had media.
	Published []config.Format
	// Anchors answers ProgressReport.Feeds. It is nil from a store that is not the site's voter.
	Anchors *anchor.Answer
	// Aired and Lost answer ProgressReport.Asks, by track: the slots that need no input any more, and those that are gaps. The rest are undecided.
	Aired, Lost [][]Pending
	// Safe and Lacked answer ProgressReport.Kept: the slots that have media at two sites or need none, and those of which the store has no copy.
	Safe, Lacked [][]Pending
}

// AppendReplies appends the body of the answer to a post of progress reports.
func AppendReplies(dst []byte, all []Reply) []byte {
	c := codec.Coder{Buf: dst}
	codec.Slice(&c, &all, maxProgressReports, codeReply)
	return c.Buf
}

// ParseReplies reads the body of that answer.
func ParseReplies(body []byte) (all []Reply, err error) {
	c := codec.Reader(body)
	codec.Slice(c, &all, maxProgressReports, codeReply)
	return all, c.Err()
}

func codeReply(c *codec.Coder, r *Reply) {
	frame := c.BeginFrame()
	codec.Fixed(c, &r.Channel)
	codePending(c, &r.Done)
	codePending(c, &r.Later)
	codePending(c, &r.Urgent)
	r.Voters.code(c)
	goesOn := r.Published != nil || r.Anchors != nil || r.Aired != nil || r.Safe != nil
	if r.Gaps != nil || goesOn || c.Reading() && c.More() {
		codePending(c, &r.Gaps)
	}
	if goesOn || c.Reading() && c.More() {
		codec.Slice(c, &r.Published, config.MaxTracks, func(c *codec.Coder, f *config.Format) {
			codec.Bytes(c, &f.Colour)
			codec.Int(c, &f.Aspect.Width)
			codec.Int(c, &f.Aspect.Height)
		})
		codec.Optional(c, &r.Anchors, (*anchor.Answer).Code)
	}
	if r.Aired != nil || r.Safe != nil || c.Reading() && c.More() {
		codePending(c, &r.Aired)
		codePending(c, &r.Lost)
		c.Check(max(len(r.Aired), len(r.Lost)) <= config.MaxTracks, "a reply has too many tracks")
	}
	if r.Safe != nil || c.Reading() && c.More() {
		codePending(c, &r.Safe)
		codePending(c, &r.Lacked)
	}
	c.EndFrame(frame)
}
