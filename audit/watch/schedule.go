package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"lockstep/audit/record"
)

// bookMatches books one short channel after another, and tries to extend each shortly before it is too late.
func (d *desk) bookMatches(ctx context.Context) {
	const length, extension = 16 * time.Second, 8 * time.Second
	like, user := d.cluster.Channels[0], record.Users[0]
	for n := 1; sleep(ctx, rand.N(2*time.Second)); n++ {
		m := record.Match{Name: fmt.Sprint("match-", n)}
		path := "/v1/channels/" + m.Name
		got, _ := d.settle(ctx, user, d.change(http.MethodPut, path, map[string]any{"ladder": like.Ladder, "end": time.Now().Add(length).Truncate(like.Segment())}))
		var keys struct{ Epoch, Start, End time.Time }
		if got.status/100 != 2 || json.Unmarshal(got.body, &keys) != nil {
			slog.Info("a match was not booked", "status", got.status, "answer", string(got.body))
			continue
		}
		m.Epoch, m.Start, m.End = keys.Epoch, keys.Start, keys.End
		sleep(ctx, time.Until(m.End)-5*time.Second-rand.N(3*time.Second))
		got, _ = d.settle(ctx, user, d.change(http.MethodPatch, path, map[string]any{"end": m.End.Add(extension)}))
		if got.status == http.StatusOK {
			m.End = m.End.Add(extension)
		}
		d.matches = append(d.matches, m)
	}
}

// replay records a match's end in the plan, and its whole playlist in every region.
func (d *desk) replay(ctx context.Context, m record.Match) {
	var keys struct{ End time.Time }
	d.query(ctx, "/v1/channels/"+m.Name, &keys)
	m.Planned = keys.End
	path := fmt.Sprintf("/live/%s/%s/media.m3u8?start=%d", m.Name, d.cluster.Channels[0].Tracks[0].Name, m.Start.Unix())
	for _, region := range d.packagers {
		recording := record.Manifest{Exchange: record.Exchange{Node: int32(anyOf(region))}}
		body := d.get(ctx, d.others, &recording.Exchange, path)
		if recording.Status == http.StatusServiceUnavailable && sleep(ctx, time.Second) { // a rewind may be shed once
			recording.Problem = ""
			body = d.get(ctx, d.others, &recording.Exchange, path)
		}
		if recording.Done() {
			l, err := parseHLS(body, 0, 0)
			if err != nil {
				recording.Problem = err.Error()
			}
			recording.First, recording.Last, recording.Type = l.first, l.last, l.kind
		}
		m.Recordings = append(m.Recordings, recording)
	}
	d.out.Add(func(r *record.Record) { r.Matches = append(r.Matches, m) })
}

// blackOut gives a channel one blackout after another: at once or planned, and some of them prolonged.
func (d *desk) blackOut(ctx context.Context, channel int32) {
	ch, user := d.cluster.Channels[channel], record.Users[1]
	path := "/v1/channels/" + ch.Name
	trail := 500 * time.Millisecond // "at once" is by the channel's own time, which may be so far behind the clock
	if ch.Pushed {
		trail = ch.Segment()
	}
	outputs := []string{record.BlackedOut}
	if _, ok := d.cluster.Outputs[record.Split]; ok {
		outputs = append(outputs, record.Split)
	}
	for sleep(ctx, 2*time.Second+rand.N(10*time.Second)) {
		from := time.Now()
		keys, first := map[string]any{"outputs": outputs}, ch.SlotAt(from.Add(-trail))
		if rand.N(2) == 0 {
			from = from.Add(7 * time.Second).Truncate(time.Second)
			keys["from"], first = from, ch.SlotAt(from)
		}
		until := from.Add(4*time.Second + rand.N(12*time.Second)).Truncate(time.Second)
		keys["until"] = until
		d.keepBlackout(channel, first, until, false)
		d.settle(ctx, user, d.change(http.MethodPost, path+"/blackouts", keys))
		prolong := rand.N(2) == 0
		for time.Now().Before(until) && sleep(ctx, time.Second) {
			last := d.readBlackouts(ctx, channel)
			if prolong && last.State == "begun" && last.Until.Equal(until) && time.Until(until) < 7*time.Second {
				prolong, until = false, until.Add(6*time.Second)
				keys["from"], keys["until"] = last.From, until
				d.keepBlackout(channel, last.First, until, false)
				got, _ := d.settle(ctx, user, d.change(http.MethodPatch, path, map[string]any{"blackouts": []any{keys}}))
				d.keepBlackout(channel, last.First, until, got.status == http.StatusOK)
			}
		}
	}
}

// blackoutState is what the API says of a blackout.
type blackoutState struct {
	State          string
	From, Until    time.Time
	ConfirmedUntil time.Time `json:"confirmed_until"`
	First          int64     `json:"first_segment"`
}

// readBlackouts records what the API says is hidden by the channel's last blackout, and returns that one.
func (d *desk) readBlackouts(ctx context.Context, channel int32) blackoutState {
	var list struct{ Blackouts []blackoutState }
	if !d.query(ctx, "/v1/channels/"+d.cluster.Channels[channel].Name+"/blackouts", &list) || len(list.Blackouts) == 0 {
		return blackoutState{}
	}
	last := list.Blackouts[len(list.Blackouts)-1]
	until := last.Until
	if !last.ConfirmedUntil.IsZero() {
		until = last.ConfirmedUntil
	}
	if last.State == "begun" || last.State == "ended" {
		d.keepBlackout(channel, last.First, until, true)
	}
	return last
}

func (d *desk) keepBlackout(channel int32, first int64, until time.Time, confirmed bool) {
	b := record.Blackout{Channel: channel, First: first, Last: d.cluster.Channels[channel].SlotAt(until.Add(-1)), Confirmed: confirmed, At: d.now()}
	d.out.Add(func(r *record.Record) { r.Blackouts = append(r.Blackouts, b) })
}
