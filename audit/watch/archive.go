package watch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/zeebo/xxh3"

	"lockstep/audit/record"
)

const (
	indexHead  = 48
	withBreaks = "freeLKAR\x00\x03\x00\x01"
)

// indexRows are the lengths of one track's row, by the index's version and number of tracks.
var indexRows = map[string]int{"freeLKAR\x00\x01\x00\x01": 28, "freeLKAR\x00\x02\x00\x01": 74, withBreaks: 74}

// readArchives records what each region's folder holds of every track.
func (w *watcher) readArchives() error {
	for region, place := range w.cluster.Regions {
		for c, ch := range w.cluster.Channels {
			for track, t := range ch.Tracks {
				paths, err := filepath.Glob(filepath.Join(w.Archives, place, ch.Name, "tracks", t.Name, "*", "*", "*.m4s"))
				if err != nil {
					return err
				}
				for _, path := range paths {
					data, err := os.ReadFile(path)
					if err != nil {
						return err
					}
					blank := record.Filed{Region: int32(region), Channel: int32(c), Track: int32(track)}
					filed, err := parseObject(data, blank)
					if err != nil {
						blank.Problem = fmt.Sprint(filepath.Base(path), ": ", err)
						filed = []record.Filed{blank}
					}
					w.out.Add(func(r *record.Record) { r.Filed = append(r.Filed, filed...) })
				}
			}
		}
	}
	return nil
}

// parseObject reads a track's object by the manual's table: an index, and then the segments.
func parseObject(data []byte, blank record.Filed) (filed []record.Filed, err error) {
	order := binary.BigEndian
	if len(data) < indexHead+8 || indexRows[string(data[4:16])] == 0 {
		return nil, errors.New("no index of one track, version 1 to 3")
	}
	size, indexRow := int(order.Uint32(data)), indexRows[string(data[4:16])]
	if size < indexHead+8 || size > len(data) || xxh3.Hash(data[:size-8]) != order.Uint64(data[size-8:]) {
		return nil, errors.New("its index is damaged")
	}
	rows, whole := data[indexHead:size-8], true
	if string(data[4:16]) == withBreaks {
		rows, whole = skipBreaks(rows)
	}
	if !whole || len(rows)%indexRow != 0 {
		return nil, errors.New("its index is damaged")
	}
	slot, end, segments := int64(order.Uint64(data[32:])), int64(order.Uint64(data[40:])), data[size:]
	for row := rows; len(row) > 0; row = row[indexRow:] {
		slots, length := order.Uint64(row), int(order.Uint32(row[8:]))
		if slots > uint64(mostSlots-len(filed)) || length > len(segments) || length > 0 && slots != 1 {
			return nil, fmt.Errorf("slot %d has a bad row", slot)
		}
		f := blank
		if f.Gap = length == 0; !f.Gap {
			body := segments[:length]
			segments, f.Hash, f.Media = segments[length:], xxh3.Hash(body), hashSamples(body)
			if f.Shape, err = parseSegment(body); err != nil {
				f.Problem = err.Error()
			} else if xxh3.Hash128(body).Bytes() != [16]byte(row[12:28]) {
				f.Problem = "its checksum is not the index's"
			}
		}
		for range slots {
			f.Slot = slot
			filed, slot = append(filed, f), slot+1
		}
	}
	if slot != end || len(segments) != 0 {
		return nil, errors.New("its rows do not cover its slots and bytes")
	}
	return filed, nil
}

// skipBreaks passes over a count of ad breaks, and each one's place, length and bytes.
func skipBreaks(data []byte) (rest []byte, whole bool) {
	r := bits.NewFixedSliceReader(data)
	for count := r.ReadUint32(); count > 0 && r.AccError() == nil; count-- {
		r.ReadUint32()
		r.ReadBytes(int(r.ReadUint32()))
	}
	return data[r.GetPos():], r.AccError() == nil
}
