package wire

// EncoderState is what a site knows of its own encoder of a channel.
type EncoderState uint8

// The numbers are a released format.
const (
	// EncoderUnknown is for a store that has yet to hear from it, and for a site that has not said.
	EncoderUnknown EncoderState = iota
	// EncoderOnTime speaks on time, and the store takes its copies. If a slot does not come, that is for want of input.
	EncoderOnTime
	// EncoderSilent is dead, hung, starved or cut off.
	EncoderSilent
	// EncoderBehind makes no progress reports, and its uploads are late or have stopped.
	EncoderBehind
	// EncoderRefused has lately had a copy refused by the store.
	EncoderRefused
)
