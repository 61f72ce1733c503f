package config

import (
	"slices"
	"strconv"
	"strings"
)

// readPID reads a packet identifier, in decimal or as analysers print it. ISO 13818-1 reserves the lowest and the highest.
func readPID(v value, kind Kind) uint16 {
	const lowest, highest = 0x10, 0x1ffe
	if v.present() && kind == Text {
		v.failf("does not apply to a text track, since subtitles are not made from a feed")
	}
	return scalar(v, 0, "a packet identifier from 16 to 8190, such as 257 or 0x101", func(s string) (uint16, bool) {
		digits, isHex := strings.CutPrefix(strings.ToLower(s), "0x")
		base := 10
		if isHex {
			base = 16
		}
		n, err := strconv.ParseUint(digits, base, 16)
		return uint16(n), err == nil && lowest <= n && n <= highest
	})
}

// checkPIDs refuses identifiers that no feed could satisfy. A channel with no feed ignores them, so that it can share a ladder.
func checkPIDs(ch *Channel, where value) {
	if ch.Feed == nil {
		return
	}
	pictures := ch.PicturesPID()
	for _, t := range ch.Tracks {
		switch {
		case t.PID == 0:
		case t.Kind == Video && t.PID != pictures:
			where.failf("all video tracks show the same pictures, so track %s cannot have the pid %d beside one with %d", t.Name, t.PID, pictures)
		case t.Kind == Audio && t.PID == pictures:
			where.failf("track %s has the pid %d, which is that of the pictures", t.Name, t.PID)
		}
	}
}

// PicturesPID returns the feed's stream that the video tracks take, or 0 if none of them names one.
func (ch *Channel) PicturesPID() uint16 {
	for _, t := range ch.Tracks {
		if t.Kind == Video && t.PID != 0 {
			return t.PID
		}
	}
	return 0
}

// Sounds numbers the different sounds among audio tracks of one language and role, from 1, by the streams that they name.
// A track with no such rival has 0. It returns nil if all have.
func (ch *Channel) Sounds() (numbers []uint8) {
	for i, t := range ch.Tracks {
		var pids []uint16
		for _, o := range ch.Tracks {
			if o.Kind == Audio && t.Kind == Audio && o.Language == t.Language && o.Role == t.Role && !slices.Contains(pids, o.PID) {
				pids = append(pids, o.PID)
			}
		}
		if len(pids) > 1 {
			numbers = append(numbers, make([]uint8, i-len(numbers))...)
			numbers = append(numbers, uint8(1+slices.Index(pids, t.PID)))
		}
	}
	return numbers
}

// equalButForPID leaves out where a track's stream lies in the feed. Like the feed's address, that may be corrected at any time.
func (t Track) equalButForPID(o Track) bool {
	t.PID = o.PID
	return t == o
}
