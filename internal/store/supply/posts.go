package supply

import (
	"slices"
	"time"

	"lockstep/internal/store/policy"
)

// post is the last time that one of the site's encoders sent its progress reports, whatever its channels.
type post struct {
	encoder  string
	at       time.Duration // running time
	silentAt time.Duration // when it counts as silent; 0 if it has reported on no channel
}

// lastPost returns nil if the encoder has not posted since the store's start.
func (s *Shared) lastPost(encoder string) *post {
	if i := slices.IndexFunc(s.posts, func(p post) bool { return p.encoder == encoder }); i >= 0 {
		return &s.posts[i]
	}
	return nil
}

// NotePost notes that an encoder posts at that running time. It has nothing for a channel that the post leaves out.
func (s *Shared) NotePost(encoder string, now time.Duration) {
	if s.lastPost(encoder) == nil {
		s.posts = append(s.posts, post{encoder: encoder})
	}
	*s.lastPost(encoder) = post{encoder: encoder, at: now}
}

// noteReport notes that a post has a report on the channel. Only the adapter's reports name no encoder.
func (ch *Channel) noteReport(encoder string) {
	if encoder == "" {
		return
	}
	now := ch.Clock.Running()
	ch.shared.NotePost(encoder, now)
	ch.shared.lastPost(encoder).silentAt = now + policy.Patience(ch.Segment, false)
}

// hasSpoken reports whether an encoder has said what it has for this store.
func (s *Shared) hasSpoken(encoder string) bool { return s.lastPost(encoder) != nil }

// Speaking names the encoders that report on some channel, and are not silent at that running time.
func (s *Shared) Speaking(now time.Duration) (encoders []string) {
	for _, p := range s.posts {
		if now < p.silentAt {
			encoders = append(encoders, p.encoder)
		}
	}
	return encoders
}
