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
	// Unused says why a track that is being sent is not passed on.
	Unused string `json:"unused,omitempty"`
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
	// Resumed is its Age when it last came back from a silence of YieldAfter, or 0.
	Resumed time.Duration `json:"resumed_ns,omitempty"`
	// Ahead is how far its pictures are ahead of real time, as after an opening burst.
	Ahead  time.Duration `json:"ahead_ns,omitempty"`
	Sender Sender        `json:"sender"`
	// Unheard is how much of Silent is only a lack of newer notices. Whoever keeps the notice sets it.
	Unheard time.Duration `json:"-"`
}

func (n Notice) isSilent() bool { return n.Silent-n.Unheard >= YieldAfter }

// unbroken returns for how long the push has gone on with no silence.
func (n Notice) unbroken() time.Duration { return n.Age - n.Resumed }

// YieldAfter is how long the push on air may be silent before another takes its place. It is also how long
// that one must go on beside a newcomer to show that the newcomer is not the same sender, reconnected.
const YieldAfter = time.Second

// together is how far apart two pushes may begin and be taken to begin at once, since their notices are not equally late.
const together = 100 * time.Millisecond

// Why Choose ends a push.
const (
	Replaced = "it fell silent, and another push with its key has taken its place"
	Rival    = "another sender is already pushing with this key"
)

// Choose returns the push that is to be on air, given the one that is and all that have its key. It also says which are to be
// ended, and why. Each site chooses for itself. They agree, since each prefers the push that has gone on unbroken for longest
// by its gateway's word, whatever the site had chosen on older notices, and since a push that one of them ends is over for all.
func Choose(current string, all []Notice) (chosen string, end map[string]string) {
	open := slices.DeleteFunc(slices.Clone(all), func(n Notice) bool { return n.Age == 0 || n.Sender.Ended != "" })
	speaking := slices.DeleteFunc(slices.Clone(open), Notice.isSilent)
	if len(speaking) == 0 {
		return current, nil
	}
	holder := slices.MaxFunc(speaking, func(a, b Notice) int { return cmp.Compare(a.unbroken(), b.unbroken()) })
	if i := slices.IndexFunc(speaking, func(n Notice) bool { return n.ID == current }); i >= 0 && holder.unbroken()-speaking[i].unbroken() < together {
		holder = speaking[i]
	}
	end = map[string]string{}
	for _, n := range open {
		switch {
		case n.ID == holder.ID:
		case n.isSilent():
			end[n.ID] = Replaced
		case min(n.Age, holder.Age)-max(n.Silent, holder.Silent) >= YieldAfter:
			end[n.ID] = Rival
		}
	}
	return holder.ID, end
}
