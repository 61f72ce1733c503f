package manifest

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"

	"lockstep/internal/media/cenc"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Each key has its own init segment, and so its own EXT-X-MAP and DASH Period. The name ends with the key's id and IV, as in
// init-{digest}.{id}{iv}.mp4. Neither is secret, and with them any packager can make the file, for ever, with no record.

const initSuffix = ".mp4"

// key returns a track's key in a row's segment, or nil if it has none.
func (l *Listing) key(track int, row outcome.Row) *presentation.Key {
	if !l.Channel.Encrypts(track) || l.Output == AsRecorded {
		return nil
	}
	return l.record(row).Key(&l.Channel.Tracks[track])
}

// sharesKey reports whether two rows give a track the same key, or none.
func (l *Listing) sharesKey(track int, a, b outcome.Row) bool {
	return mapping{key: l.key(track, a)}.equal(mapping{key: l.key(track, b)})
}

// needsOwnKey reports whether a track's media in a row may not be served under the key of an earlier row.
// 9b6c3242 went on with a key after a splice, and its slots stay as it published them.
func (l *Listing) needsOwnKey(track int, row, earlier outcome.Row) bool {
	return l.Channel.Encrypts(track) && l.record(row).Accounted() && !l.sharesKey(track, row, earlier)
}

// withoutKeyless returns a row with gaps in place of the tracks that have no key of their class.
func (l *Listing) withoutKeyless(row outcome.Row) outcome.Row {
	record := l.record(row)
	if !record.MayWithhold() || l.Output == AsRecorded {
		return row
	}
	shown := Hide(row, l.firstPart(row))
	for i := range shown.Tracks {
		shown.Tracks[i].Marks &^= outcome.Hidden
		if !record.Withholds(l.Channel, i) {
			shown.Tracks[i] = row.Tracks[i]
		}
	}
	return shown
}

// withheldMap returns a map for a segment that is a gap for want of a key, and otherwise none. With no map of its own,
// one that opens a window would take that of the media after it, and so be rewritten when the track's key came.
func (l *Listing) withheldMap(track int, row outcome.Row) mapping {
	opening := l.opening(row)
	gap := opening.Tracks[track]
	if !gap.IsLost() || gap.Marks.Has(outcome.Unfed) || !l.record(row).Withholds(l.Channel, track) {
		return mapping{}
	}
	return mapping{outcome.InitFile(gap.Names.GapInit()), l.key(track, row)}
}

// labelled returns the name of an init segment under a key, which may be nil.
func labelled(file string, key *presentation.Key) string {
	if key == nil || file == "" {
		return file
	}
	return fmt.Sprintf("%s.%x%x%s", strings.TrimSuffix(file, initSuffix), key.ID[:], key.IV[:], initSuffix)
}

// CutLabel splits the name of an init segment under a key into the clear one's name and the key's label.
func CutLabel(file []byte) (clear []byte, label *cenc.Label) {
	stem, rest, _ := bytes.Cut(file, []byte{'.'})
	digits, suffixed := bytes.CutSuffix(rest, []byte(initSuffix))
	both, _ := hex.AppendDecode(nil, digits)
	if !suffixed || len(both) != 32 || hex.EncodeToString(both) != string(digits) {
		return file, nil
	}
	return []byte(string(stem) + initSuffix), &cenc.Label{ID: [16]byte(both), IV: [16]byte(both[16:])}
}

// These are in the folder of a channel that has the built-in source of keys.
const (
	// LicenceFile is a Clear Key licence server.
	LicenceFile = "licence"
	// KeySuffix follows a key's id, in hexadecimal, in the name of its 16 bytes.
	KeySuffix = ".key"
)

// GivesKeys reports whether packagers give a channel's keys to its viewers.
func GivesKeys(ch *config.Channel) bool { return ch.Protect.Keys == config.BuiltInKeys }
