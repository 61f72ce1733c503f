package cpix

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

// Answered returns the keys of a server's answer to a Request, checked and wrapped. The server may have replaced ids and IVs.
func (d *Document) Answered(request *Document, proposed []presentation.Key, drms []config.DRM, w *wrapping.Key) ([]presentation.Key, error) {
	otherPeriod := func(p Period) bool { return p.Index != nil && *p.Index != *request.Periods[0].Index }
	switch {
	case d.ContentID != "" && d.ContentID != request.ContentID:
		return nil, errors.New("it is for another contentId")
	case len(request.Periods) > 0 && slices.ContainsFunc(d.Periods, otherPeriod):
		return nil, errors.New("it is for another key period")
	}
	keys := slices.Clone(proposed)
	for i := range keys {
		k := &keys[i]
		id := uuid.UUID(k.ID).String()
		rule := slices.IndexFunc(d.Rules, func(r UsageRule) bool { return strings.EqualFold(r.TrackType, k.Class.String()) })
		if rule >= 0 {
			id = d.Rules[rule].KeyID
		}
		err := d.fill(k, id, drms, w)
		if err != nil {
			return nil, fmt.Errorf("its %s key: %w", k.Class, err)
		}
	}
	return keys, nil
}

// Listed returns the keys that a file's usage rules give a period, checked and wrapped.
func (d *Document) Listed(r presentation.KeyRequest, drms []config.DRM, w *wrapping.Key) (keys []presentation.Key, err error) {
	periods := d.periodsAt(r.Channel.KeyPeriodIndex(r.From), r.Channel.Start(r.From))
	for _, class := range presentation.ClassesIn(r.Channel, r.From) {
		k := presentation.Key{Class: class}
		id, err := d.keyFor(class, mostPixels(r.Channel, class), periods)
		if err == nil {
			hash := sha256.Sum256([]byte(id))
			k.IV = [16]byte(hash[:]) // unless the file has one
			err = d.fill(&k, id, drms, w)
		}
		if err != nil {
			return nil, fmt.Errorf("its %s key: %w", class, err)
		}
		keys = append(keys, k)
	}
	return keys, nil
}

func mostPixels(ch *config.Channel, class presentation.Class) (most int) {
	for i := range ch.Tracks {
		if presentation.ClassOf(&ch.Tracks[i]) == class {
			most = max(most, ch.Tracks[i].Width*ch.Tracks[i].Height)
		}
	}
	return most
}

// periodsAt returns the ids of the periods that have a time, or whose index is so much above the file's lowest.
func (d *Document) periodsAt(index int64, at time.Time) (ids []string) {
	lowest := int64(math.MaxInt64)
	for _, p := range d.Periods {
		if p.Index != nil {
			lowest = min(lowest, *p.Index)
		}
	}
	for _, p := range d.Periods {
		start, noStart := time.Parse(time.RFC3339, p.Start)
		end, noEnd := time.Parse(time.RFC3339, p.End)
		byTime := noStart == nil && !at.Before(start) && (noEnd != nil || at.Before(end))
		if byTime || noStart != nil && p.Index != nil && *p.Index-lowest == index {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (d *Document) keyFor(class presentation.Class, pixels int, periods []string) (id string, err error) {
	if len(d.Rules) == 0 && len(d.Keys) == 1 {
		return d.Keys[0].ID, nil
	}
	for _, rule := range d.Rules {
		if !rule.applies(class, pixels, periods) {
			continue
		}
		if id != "" && !strings.EqualFold(id, rule.KeyID) {
			return "", errors.New("the usage rules give it two keys")
		}
		id = rule.KeyID
	}
	if id == "" {
		return "", errors.New("no usage rule applies to it in this period")
	}
	return id, nil
}

// applies goes by the track type where a rule has filters that mean nothing to a class.
func (r *UsageRule) applies(class presentation.Class, pixels int, periods []string) bool {
	inPeriod := func(f PeriodFilter) bool { return slices.Contains(periods, f.ID) }
	fits := func(f VideoFilter) bool { return f.MinPixels <= pixels && (f.MaxPixels == 0 || pixels <= f.MaxPixels) }
	trackType := strings.ToUpper(r.TrackType)
	named := trackType == class.String() || trackType == "ALL" || trackType == "VIDEO" && class != presentation.Audio
	switch {
	case len(r.Periods) > 0 && !slices.ContainsFunc(r.Periods, inPeriod):
		return false
	case len(r.Labels)+len(r.Bitrates) > 0:
		return named
	case len(r.Audio)+len(r.Video) == 0:
		return named || trackType == ""
	case class == presentation.Audio:
		return len(r.Audio) > 0
	}
	return slices.ContainsFunc(r.Video, fits)
}

// fill gives k all that the document has under a key id.
func (d *Document) fill(k *presentation.Key, id string, drms []config.DRM, w *wrapping.Key) (err error) {
	k.ID, err = uuid.Parse(id)
	if err != nil {
		return errors.New("its id is not a UUID")
	}
	hasID := func(c ContentKey) bool { return strings.EqualFold(c.ID, id) }
	i := slices.IndexFunc(d.Keys, hasID)
	if i < 0 {
		return errors.New("it is missing")
	}
	given := d.Keys[i]
	value, isBase64 := decode(given.Value)
	switch {
	case slices.ContainsFunc(d.Keys[i+1:], hasID):
		return errors.New("its id comes twice")
	case given.Encrypted != nil:
		return errors.New("it is encrypted for a recipient; Lockstep reads only a PlainValue")
	case !isBase64 || len(value) != len(wrapping.ContentKey{}):
		return errors.New("its PlainValue is not 16 bytes in base64")
	case wrapping.ContentKey(value) == wrapping.ContentKey{}:
		return errors.New("it is all zeros")
	case given.Scheme != "" && given.Scheme != scheme:
		return errors.New("its scheme is not " + scheme)
	}
	k.Wrapped = w.Wrap(k.ID, wrapping.ContentKey(value))
	if given.IV != "" {
		k.IV, err = parseIV(given.IV)
		if err != nil {
			return err
		}
	}
	for _, drm := range drms {
		signalling, err := d.signalling(drm, k.ID)
		if err != nil {
			return fmt.Errorf("%s: %w", drm, err)
		}
		k.Systems = append(k.Systems, signalling)
	}
	return nil
}

// parseIV pads an IV of 8 bytes with zeros, as common encryption does. Some documents write one as a UUID.
func parseIV(text string) (iv [16]byte, err error) {
	b, isBase64 := decode(text)
	if isBase64 && (len(b) == 8 || len(b) == 16) {
		copy(iv[:], b)
		return iv, nil
	}
	iv, err = uuid.Parse(text)
	if err != nil {
		return iv, errors.New("its explicitIV is not 8 or 16 bytes in base64")
	}
	return iv, nil
}
