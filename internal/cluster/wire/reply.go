package wire

import "lockstep/internal/base/codec"

// Reply is what a store answers to a Statement that shows a backlog, so that the encoder sends only
// what is of use. An encoder may ignore it. The lists are by track, like Statement.Owed.
type Reply struct {
	Channel uint64
	Done    [][]Owed // decided, and the store would not keep a copy
	Later   [][]Owed // another site is sending them. They stay owed, and are due with the first answer that leaves them out
	Urgent  [][]Owed // no other site has them, so they go with the live ones
}

// AppendReplies appends the body of the answer to a post of statements.
func AppendReplies(dst []byte, all []Reply) []byte {
	c := codec.Coder{Buf: dst}
	codec.Slice(&c, &all, maxStatements, codeReply)
	return c.Buf
}

// ParseReplies reads the body of that answer.
func ParseReplies(body []byte) (all []Reply, err error) {
	c := codec.Reader(body)
	codec.Slice(c, &all, maxStatements, codeReply)
	return all, c.Err()
}

func codeReply(c *codec.Coder, r *Reply) {
	frame := c.BeginFrame()
	codec.Fixed(c, &r.Channel)
	codeOwed(c, &r.Done)
	codeOwed(c, &r.Later)
	codeOwed(c, &r.Urgent)
	c.EndFrame(frame)
}
