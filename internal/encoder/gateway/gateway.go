// Package gateway turns a venue's push into an ordinary feed, and chooses among pushes that have one key.
//
// A gateway knows nothing of the plan, and keeps nothing. Each encoder tells every gateway which keys it wants (Want), hears of
// the pushes that have them (Notice), and fetches the one that it chooses (Choose). So a push follows its channel to any encoder:
//
//	venue ──RTMP or SRT──▶ gateway ──the same MPEG-TS──▶ the channel's encoder at each site
//
// Everything here is a pure state machine. Package gatewaynode has the sockets and the time. See journal/one-push.md.
package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Digest stands for a stream key between nodes. Nobody can push with it.
type Digest string

// DigestOf returns a key's.
func DigestOf(key string) Digest {
	sum := sha256.Sum256([]byte(key))
	return Digest(hex.EncodeToString(sum[:16]))
}

// Want is a channel's claim on the pushes that have a key. Channels that follow each other may share one.
type Want struct {
	Key     Digest         `json:"key"`
	Channel string         `json:"channel"`
	Rate    timeline.Ratio `json:"rate,omitzero"`   // on whose grid the pictures are to be put; zero leaves them as they are
	Ended   bool           `json:"ended,omitempty"` // the channel has, so the key only earns that answer
	Site    outcome.Site   `json:"site"`
	Alone   bool           `json:"alone,omitempty"` // the site reaches no other, and so cannot publish
}

// Sender is what an operator is shown of a push.
type Sender struct {
	Protocol string    `json:"protocol"`
	From     string    `json:"from"`
	Gateway  string    `json:"gateway"`
	Began    time.Time `json:"began"`
	Heard    time.Time `json:"heard"`           // when it last brought a picture
	Ended    string    `json:"ended,omitempty"` // why, if it has
	Media
}

// Media is what a push has brought. Its rates are of the last few seconds.
type Media struct {
	Width   int     `json:"width"`
	Height  int     `json:"height"`
	Rate    float64 `json:"rate"`
	Bitrate int64   `json:"bitrate"`
	Sound   bool    `json:"sound"`
	Losses  int     `json:"losses"`
}

func (s Sender) String() string {
	sound := "no sound"
	if s.Sound {
		sound = "sound"
	}
	media := fmt.Sprintf("%dx%d at %.4g a second, %d kbit/s, %s", s.Width, s.Height, s.Rate, s.Bitrate/1000, sound)
	if s.Ended != "" {
		return fmt.Sprintf("the last push, begun at %s, ended: %s (%s)", s.Began.UTC().Format(time.RFC3339), s.Ended, media)
	}
	return fmt.Sprintf("%s push from %s to %s: %s", s.Protocol, s.From, s.Gateway, media)
}

// Notice is a gateway's word on a push. Its durations need no clock in common.
type Notice struct {
	ID     string        `json:"id"`
	Key    Digest        `json:"key"`
	Age    time.Duration `json:"age_ns"`    // since its first keyframe; 0 until then
	Silent time.Duration `json:"silent_ns"` // since its last picture
	Sender Sender        `json:"sender"`
}

// yieldAfter is how long the push on air may be silent before another takes its place. It is also how long
// that one must go on beside a newcomer to show that the newcomer is not the same sender, reconnected.
const yieldAfter = time.Second

// Why Choose ends a push.
const (
	Replaced = "it fell silent, and another push with its key has taken its place"
	Rival    = "another sender is already pushing with this key"
)

// Choose returns the push that is to be on air, given the one that is and all that have its key. It also says which are to be
// ended, and why. Each site chooses for itself. They agree, since a push that one of them ends is over for all.
func Choose(current string, all []Notice) (chosen string, end map[string]string) {
	open := slices.DeleteFunc(slices.Clone(all), func(n Notice) bool { return n.Age == 0 || n.Sender.Ended != "" })
	speaking := slices.DeleteFunc(slices.Clone(open), func(n Notice) bool { return n.Silent >= yieldAfter })
	if len(speaking) == 0 {
		return current, nil
	}
	holder := slices.MaxFunc(speaking, func(a, b Notice) int { return cmp.Compare(a.Age, b.Age) })
	if i := slices.IndexFunc(speaking, func(n Notice) bool { return n.ID == current }); i >= 0 {
		holder = speaking[i]
	}
	end = map[string]string{}
	for _, n := range open {
		switch {
		case n.ID == holder.ID:
		case n.Silent >= yieldAfter:
			end[n.ID] = Replaced
		case min(n.Age, holder.Age)-max(n.Silent, holder.Silent) >= yieldAfter:
			end[n.ID] = Rival
		}
	}
	return holder.ID, end
}
