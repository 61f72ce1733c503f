package cpix

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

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
// If all that is wrong is that some classes have no rule, it returns the others' keys with a presentation.LackingClassError.
func (d *Document) Listed(r presentation.KeyRequest, drms []config.DRM, w *wrapping.Key) (keys []presentation.Key, err error) {
	periods, err := d.periodsAt(r.Channel.KeyPeriodIndex(r.From), r.Channel.Start(r.From))
	if err != nil {
		return nil, err
	}
	for _, k := range r.Kept { // a track may have joined its class
		id, err := d.keyOfClass(r, k.Class, periods)
		if parsed, _ := uuid.Parse(id); id != "" && parsed != k.ID {
			err = errors.New("the usage rules no longer give the one that is on air")
		}
		if err != nil {
			return nil, fmt.Errorf("its %s key: %w", k.Class, err)
		}
	}
	var lacking error
	for _, class := range r.Classes() {
		k := presentation.Key{Class: class}
		id, err := d.keyOfClass(r, class, periods)
		if err == nil {
			err = d.fill(&k, id, drms, w)
		}
		if err == nil {
			keys = append(keys, k)
			continue
		}
		lacking = fmt.Errorf("its %s key: %w", class, err)
		if !errors.Is(err, errNoRule) {
			return nil, lacking
		}
	}
	if lacking != nil {
		return keys, presentation.LackingClassError{Cause: lacking}
	}
	return keys, nil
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
	for _, drm := range drms {
		signalling, err := d.signalling(drm, k.ID)
		if err != nil {
			return fmt.Errorf("%s: %w", drm, err)
		}
		k.Systems = append(k.Systems, signalling)
	}
	k.IV, err = ivOf(k, given.IV, id)
	return err
}

// ivOf returns the IV that the document states, or else the one that was proposed. FairPlay takes it from the licence, so
// only without FairPlay can one be made up.
func ivOf(k *presentation.Key, explicit, id string) ([16]byte, error) {
	i := slices.IndexFunc(k.Systems, func(s presentation.Signalling) bool { return s.System == config.FairPlay })
	var tagged []byte
	if i >= 0 {
		tagged = taggedIV(k.Systems[i].MediaTags)
	}
	switch {
	case explicit != "":
		iv, err := parseIV(explicit)
		if err == nil && tagged != nil && iv != [16]byte(tagged) {
			err = errors.New("its explicitIV is not the IV in its FairPlay key tag")
		}
		return iv, err
	case tagged != nil:
		return [16]byte(tagged), nil
	case k.IV != [16]byte{}:
		return k.IV, nil
	case i >= 0:
		return k.IV, errors.New("it has no IV, which FairPlay's licence server must know; give it an explicitIV")
	}
	hash := sha256.Sum256([]byte(id))
	return [16]byte(hash[:]), nil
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
