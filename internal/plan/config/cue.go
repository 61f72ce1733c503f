package config

import "time"

// Cue is an ad break that an operator has fired.
type Cue struct {
	Event uint32    `json:"event"`
	Fired time.Time `json:"fired"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"` // as announced
	// Return, unless it is zero, ends the break early, or calls it off if it is not after Start. Recalled is when that was asked for.
	Return   time.Time `json:"return,omitzero"`
	Recalled time.Time `json:"recalled,omitzero"`
	// Aired is zero unless the stores have heard of it, or of its recall, too late.
	Aired AiredBreak `json:"aired,omitzero"`
}
