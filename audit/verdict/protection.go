package verdict

import "lockstep/audit/record"

// content is what a site's copy must share with a viewer's body: every byte, or if the channel is protected, the
// decrypted samples. So the checks of copies and archives also show that viewers can decrypt what the encoder made.
func (j *judge) content(b record.Body) uint64 {
	if j.cluster.Channels[b.Channel].Protected {
		return b.Media
	}
	return b.Hash
}

// protection checks that no viewer of a protected channel gets clear media, or a manifest that names no key.
func (j *judge) protection() {
	check := func(sealed bool, e record.Exchange, slot int64) {
		if j.cluster.Channels[e.Channel].Protected && e.Done() && e.Problem == "" && j.site(e.Node) < 0 {
			j.require(sealed, Clear, slotKey(e.Channel, e.Track, slot), e.Got(), func() string { return j.answer(e) })
		}
	}
	for _, b := range j.Bodies {
		if b.Slot != record.Init && !b.Marker {
			check(b.Sealed, b.Exchange, b.Slot)
		}
	}
	for _, m := range j.Manifests {
		if !j.listed[slotKey(m.Channel, m.Track, m.Last)].Gap { // one of only gaps needs no key
			check(m.Keyed, m.Exchange, m.Last)
		}
	}
	for _, v := range j.Views {
		if v.Path != "" {
			check(v.Sealed, v.Exchange, v.Slot)
		}
	}
}
