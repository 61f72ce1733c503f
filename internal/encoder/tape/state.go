package tape

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
)

// State is what an operator is told of a tape. Its paths are within the folder.
type State = wire.KeptInput

// State returns the one that Work last found, and tells of a disk that holds Work up.
func (t *Tape) State() State {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.state
	if state.Alarm == "" && t.queued > maxQueued/2 {
		state.Alarm = "the disk does not keep up with it, and the oldest will be lost"
	}
	return state
}

func (t *Tape) summarize(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	byChannel := map[string]wire.KeptFiles{}
	for _, p := range t.pieces {
		if p.file == "" || p.gone {
			continue
		}
		files, known := byChannel[p.label.Channel]
		if !known {
			files = wire.KeptFiles{Channel: p.label.Channel, Oldest: p.file, From: p.label.Began}
		}
		files.Files, files.Bytes, files.To = files.Files+1, files.Bytes+p.size, p.label.Ended
		if !p.label.Left {
			files.Waiting++
		}
		byChannel[p.label.Channel] = files
	}
	newestFirst := slices.SortedFunc(maps.Values(byChannel), func(a, b wire.KeptFiles) int { return b.To.Compare(a.To) })
	listed := min(len(newestFirst), wire.MaxKeptChannels)
	t.state = State{Channels: newestFirst[:listed], Unlisted: len(newestFirst) - listed, Alarm: t.alarm(now)}
}

func (t *Tape) alarm(now time.Time) string {
	switch {
	case !t.lostAt.IsZero() && now.Sub(t.lostAt) < alarmLasts:
		return lossAlarm(t.lostAt)
	case t.failure != nil && t.queued > 0:
		return "it cannot be written: " + t.failure.Error()
	case t.limit > 0 && t.used > t.limit*3/4:
		return fmt.Sprintf("it fills %d%% of its room, and the oldest will be lost", 100*t.used/t.limit)
	}
	return ""
}

func lossAlarm(at time.Time) string {
	return "some was lost to a full or failing disk at " + at.UTC().Format(time.RFC3339)
}
