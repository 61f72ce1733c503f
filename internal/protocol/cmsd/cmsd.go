// Package cmsd writes and reads the evidence that an encoder sends with a segment.
//
// It is a dictionary of Common Media Server Data (CTA-5006). A score has the keys of that standard's extension for media
// quality assessment, and what Lockstep's encoder measures has custom keys:
//
//	vqat="MQA-VIDEO", vqas=87
//	lockstep-input=0, lockstep-size=812345, lockstep-pictures=50, lockstep-black=0, lockstep-frozen=40, ...
//
// It comes in a request's header, or in a box before a fragment, since a segment that is streamed is measured after its header has gone.
package cmsd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dunglas/httpsfv"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
)

const (
	// Header holds the dictionary for every slot of a request.
	Header = "Cmsd-Static"
	// Box holds the dictionary for the slot of the fragment that follows it.
	Box cmaf.Type = 'c'<<24 | 'm'<<16 | 's'<<8 | 'd'
	// MaxSize is the length of the longest dictionary that is read.
	MaxSize = 4 << 10
)

const (
	typeKey, scoreKey              = "vqat", "vqas"
	inputKey, sizeKey              = "lockstep-input", "lockstep-size"
	picturesKey, samplesKey        = "lockstep-pictures", "lockstep-samples"
	blackKey, frozenKey, silentKey = "lockstep-black", "lockstep-frozen", "lockstep-silent"
	fingerprintKey, lumaKey        = "lockstep-fingerprint", "lockstep-luma"
	layoutKey, changeKey           = "lockstep-layout", "lockstep-change"
	seriesKey, fromKey             = "lockstep-anchor-series", "lockstep-anchor-from"
	offsetKey                      = "lockstep-anchor-offset"
)

// scoreTypes are those that run from 0 to 100, the most telling first.
var scoreTypes = []string{"MQA-VIDEO", "MQA-AUDIO", "VMAF"}

// Format returns the dictionary of what an encoder says.
func Format(e outcome.Evidence) string {
	d := httpsfv.NewDictionary()
	if e.Scored {
		d.Add(scoreKey, httpsfv.NewItem(int64(e.Score)))
	}
	if e.Measured {
		d.Add(inputKey, httpsfv.NewItem(int64(e.Input)))
		d.Add(sizeKey, httpsfv.NewItem(int64(e.Size)))
		d.Add(picturesKey, httpsfv.NewItem(int64(e.Pictures)))
		d.Add(blackKey, httpsfv.NewItem(int64(e.Black)))
		d.Add(frozenKey, httpsfv.NewItem(int64(e.Frozen)))
		d.Add(silentKey, httpsfv.NewItem(int64(e.Silent)))
		d.Add(fingerprintKey, httpsfv.NewItem(binary.BigEndian.AppendUint64(nil, e.Fingerprint)))
		d.Add(lumaKey, httpsfv.NewItem(e.Luma[:]))
		d.Add(samplesKey, httpsfv.NewItem(e.Samples[:]))
		d.Add(layoutKey, httpsfv.NewItem(e.Outline.Layout[:]))
		d.Add(changeKey, httpsfv.NewItem(e.Outline.Change[:]))
	}
	if e.Measured && e.Anchor.Series != 0 {
		d.Add(seriesKey, httpsfv.NewItem(int64(e.Anchor.Series)))
		d.Add(fromKey, httpsfv.NewItem(e.Anchor.From))
		d.Add(offsetKey, httpsfv.NewItem(e.Anchor.Offset))
	}
	text, _ := httpsfv.Marshal(d) // these keys and types are all valid
	return text
}

// AppendBox appends that as a Box.
func AppendBox(dst []byte, e outcome.Evidence) []byte {
	text := Format(e)
	dst = binary.BigEndian.AppendUint32(dst, uint32(cmaf.MinHeaderSize+len(text)))
	return append(binary.BigEndian.AppendUint32(dst, uint32(Box)), text...)
}

// Parse reads a dictionary, and passes over keys that it does not know. After an error the evidence says nothing.
func Parse(text string) (outcome.Evidence, error) {
	if len(text) > MaxSize {
		return outcome.Evidence{}, fmt.Errorf("it has %d bytes; the limit is %d", len(text), MaxSize)
	}
	d, err := httpsfv.UnmarshalDictionary([]string{text})
	if err != nil {
		return outcome.Evidence{}, fmt.Errorf("expected a dictionary such as vqas=87: %w", err)
	}
	var e outcome.Evidence
	err = errors.Join(readScore(d, &e), readMeasures(d, &e))
	if err != nil {
		return outcome.Evidence{}, err
	}
	return e, nil
}

// valuesOf returns a key's one value, or those of its list.
func valuesOf(d *httpsfv.Dictionary, key string) (values []any) {
	member, _ := d.Get(key)
	switch member := member.(type) {
	case httpsfv.Item:
		values = append(values, member.Value)
	case httpsfv.InnerList:
		for _, item := range member.Items {
			values = append(values, item.Value)
		}
	}
	return values
}

// readScore takes the lowest score of the most telling type. A list has one score of each type for each group of pictures in turn.
func readScore(d *httpsfv.Dictionary, e *outcome.Evidence) error {
	types, scores := valuesOf(d, typeKey), valuesOf(d, scoreKey)
	if len(scores) == 0 {
		return nil
	}
	if len(types) == 0 {
		types = []any{scoreTypes[0]}
	}
	first := -1
	for _, name := range scoreTypes {
		if first < 0 {
			first = slices.Index(types, any(name))
		}
	}
	if first < 0 {
		return fmt.Errorf("expected %s to name one of %q", typeKey, scoreTypes)
	}
	if len(scores)%len(types) != 0 {
		return fmt.Errorf("%s has %d scores for %d types", scoreKey, len(scores), len(types))
	}
	e.Score, e.Scored = outcome.MaxScore, true
	for i := first; i < len(scores); i += len(types) {
		score, isWhole := scores[i].(int64)
		if !isWhole || score < 0 || score > outcome.MaxScore {
			return fmt.Errorf("expected %s to be a whole number from 0 to %d", scoreKey, outcome.MaxScore)
		}
		e.Score = min(e.Score, uint8(score))
	}
	return nil
}

func readMeasures(d *httpsfv.Dictionary, e *outcome.Evidence) (err error) {
	_, e.Measured = d.Get(fingerprintKey)
	if !e.Measured {
		return nil
	}
	value := func(key string) any {
		member, _ := d.Get(key)
		item, _ := member.(httpsfv.Item)
		return item.Value
	}
	number := func(key string, most int64) uint32 {
		n, isWhole := value(key).(int64)
		if !isWhole || n < 0 || n > most {
			err = fmt.Errorf("expected %s to be a whole number from 0 to %d", key, most)
		}
		return uint32(n)
	}
	fill := func(field []byte, key string) {
		b, _ := value(key).([]byte)
		if len(b) != len(field) {
			err = fmt.Errorf("expected %s to be %d bytes", key, len(field))
		}
		copy(field, b)
	}
	var fingerprint [8]byte
	fill(fingerprint[:], fingerprintKey)
	fill(e.Luma[:], lumaKey)
	fill(e.Samples[:], samplesKey)
	fill(e.Outline.Layout[:], layoutKey)
	fill(e.Outline.Change[:], changeKey)
	e.Fingerprint = binary.BigEndian.Uint64(fingerprint[:])
	e.Input, e.Size, e.Pictures = uint8(number(inputKey, 1)), number(sizeKey, math.MaxUint32), number(picturesKey, math.MaxUint32)
	e.Black, e.Frozen, e.Silent = number(blackKey, math.MaxUint32), number(frozenKey, math.MaxUint32), number(silentKey, math.MaxUint32)
	series, _ := value(seriesKey).(int64)
	from, _ := value(fromKey).(int64)
	offset, _ := value(offsetKey).(int64)
	if series > 0 {
		e.Anchor = outcome.AnchorID{Series: uint64(series), From: from, Offset: offset}
	}
	return err
}
