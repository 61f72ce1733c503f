package timeline

import "time"

// OnBeat lengthens a pause that starts now, so that it ends when Mono is a multiple of beat.
//
// Waking an idle process costs far more than most periodic work does. Pauses that end on the same beat
// share one waking.
func OnBeat(pause, beat time.Duration) time.Duration {
	return pause + (beat-(Mono()+pause)%beat)%beat
}
