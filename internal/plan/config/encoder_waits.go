package config

import "time"

const (
	// MaxTrail is by how many segments a track may trail its channel's leading one, and still be waited for.
	MaxTrail = 30
	// MaxWaitForEncoder bounds how long a channel may choose to pause.
	MaxWaitForEncoder = time.Hour
)

// EncoderWaits are facts about a channel's encoders that no store can find out, so the booking states them.
type EncoderWaits struct {
	// WaitForEncoder is how long after its end a slot that no site has waits for silent encoders.
	// With 0, it becomes a gap in time for promise 5.
	WaitForEncoder time.Duration
	// Trails is how far an outside encoder's track may trail the others from its start. Until it is heard, such a track looks dead.
	Trails time.Duration
}

// WaitsForEncoder reports whether publishing pauses while no encoder speaks.
func (w EncoderWaits) WaitsForEncoder() bool { return w.WaitForEncoder > 0 }

func readEncoderWaits(ch *Channel, field func(string) value) EncoderWaits {
	w := EncoderWaits{
		WaitForEncoder: field("wait_for_encoder").duration(0, 0, MaxWaitForEncoder),
		Trails:         field("trails").duration(0, 0, MaxTrail*ch.SegmentDuration()),
	}
	if w.Trails > 0 && ch.IsCutByCluster() {
		field("trails").failf("is only for a channel with `external: true`; Lockstep's encoder reports how far each track has got")
	}
	return w
}
