package wire

import "lockstep/internal/base/codec"

// VersionHeader is where an encoder's post of progress reports gives its release.
const VersionHeader = "Lockstep-Version"

// InputState is what an encoder is getting of a channel's feed, or why it makes nothing of it.
// It is for operators, and no decision goes by it.
type InputState struct {
	Condition uint8  // a transcoder.Condition
	Detail    string // one line; empty if the channel has no feed, or its input is not open
	// OnlyThrough names the site whose gateways take all of the channel's inputs that arrive, if one does. It needs
	// outcome.Recorded, and so is coded at the report's end.
	OnlyThrough string
}

func (s *InputState) code(c *codec.Coder) {
	codec.Uint(c, &s.Condition)
	codec.Bytes(c, &s.Detail)
}
