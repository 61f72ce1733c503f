package packagernode

import (
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/protect/wrapping"
)

// checkWrapping notes, for each protected channel of a status, why this host's wrapping key would not open its keys.
// So an operator hears of that before a viewer has asked.
func (n *node) checkWrapping(status packager.Status) packager.Status {
	key, missing := wrapping.Load(n.config.Current().Credentials)
	for i := range status.Channels {
		ch := &status.Channels[i]
		if !ch.Protected {
			continue
		}
		record := manifest.DecodedRecord(ch.RecordDigest, ch.Record)
		switch {
		case missing != nil:
			ch.Wrapping = missing.Error()
		case record.Keys != nil && record.Keys.WrappingID != key.ID():
			ch.Wrapping = wrapping.ErrWrong.Error()
		}
	}
	return status
}
