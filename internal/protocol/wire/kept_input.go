package wire

import (
	"encoding/base64"
	"encoding/json"
	"time"
)

// KeptInputHeader is where an encoder's post of progress reports gives its KeptInput, if it has any.
const KeptInputHeader = "Lockstep-Kept-Input"

// MaxKeptChannels is the most channels that a KeptInput lists.
const MaxKeptChannels = 8

// KeptInput is what an encoder has on its disk of feeds that are not on air. It is for operators, and no decision goes by it.
// It is no part of a channel's report, since the files outlast their channels.
type KeptInput struct {
	Folder   string      `json:"folder,omitempty"`
	Channels []KeptFiles `json:"channels,omitempty"` // those with the newest files
	Unlisted int         `json:"unlisted,omitempty"` // how many others have some
	Alarm    string      `json:"alarm,omitempty"`    // why input is being lost, or soon will be
}

// KeptFiles is one channel's.
type KeptFiles struct {
	Channel string    `json:"channel"`
	Files   int       `json:"files"`
	Waiting int       `json:"waiting"` // of those, how many may yet be encoded
	Bytes   int64     `json:"bytes"`
	Oldest  string    `json:"oldest"` // its name in the folder
	From    time.Time `json:"from"`   // when the first byte came
	To      time.Time `json:"to"`
}

// IsZero reports whether there is nothing to tell.
func (k KeptInput) IsZero() bool { return len(k.Channels) == 0 && k.Alarm == "" }

// Header returns the value of KeptInputHeader.
func (k KeptInput) Header() string {
	const most = 5000 // a store refuses a post whose headers are over 8 KiB
	text, err := json.Marshal(k)
	if k.IsZero() || err != nil || len(text) > most {
		return ""
	}
	return base64.StdEncoding.EncodeToString(text)
}

// ParseKeptInput reads that value. One that is absent or unreadable tells nothing.
func ParseKeptInput(header string) (k KeptInput) {
	text, err := base64.StdEncoding.DecodeString(header)
	if err != nil || json.Unmarshal(text, &k) != nil || len(k.Channels) > MaxKeptChannels {
		return KeptInput{}
	}
	return k
}
