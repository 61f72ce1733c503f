package encodernode

import (
	"context"
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
)

// eraseEvery is how often an encoder that has kept input asks whether that is still wanted.
const eraseEvery = 30 * time.Second

func keepErasing(ctx context.Context, input *tape.Tape, control Control) {
	timeline.Every(ctx, eraseEvery, func() {
		for channels := range slices.Chunk(input.Channels(), wire.MaxUnwanted) {
			input.Erase(control.AskUnwanted(ctx, channels))
		}
	})
}
