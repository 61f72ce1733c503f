package config

// SameTrack returns the position in one edition of a channel of a track of another. It is -1 unless
// what an encoder has sent under the one means the same under the other.
func SameTrack(a *Channel, track int, b *Channel) int {
	if a == b {
		return track
	}
	if b == nil {
		return -1
	}
	at := b.Track(a.Tracks[track].Name)
	if at < 0 {
		return -1
	}
	x, y := &a.Tracks[track], &b.Tracks[at]
	sameTime := a.Epoch.Equal(b.Epoch) && a.Offset == b.Offset && a.Parts == b.Parts && x.Grid == y.Grid
	sameSender := a.External == b.External && (a.Feed == nil) == (b.Feed == nil)
	if sameTime && sameSender && x.Kind == y.Kind && x.Width == y.Width && x.Height == y.Height && x.Codec == y.Codec {
		return at
	}
	return -1
}
