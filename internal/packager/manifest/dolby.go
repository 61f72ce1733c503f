package manifest

import (
	"strconv"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
)

// Dolby Atmos and Dolby Vision play as plain E-AC-3 and HEVC wherever they are not announced. Manifests of c35a30af did not, and keep their bytes.

// isRecorded reports whether the listing's newest slot was decided after the version gate had opened to outcome.Recorded.
func (l *Listing) isRecorded() bool {
	return l.record(l.Rows[len(l.Rows)-1]).Version >= outcome.Recorded
}

// channels continues a sound's EXT-X-MEDIA.
func (m *master) channels(init *cmaf.Init) {
	switch objects := init.AtmosComplexity(); {
	case objects > 0 && m.isRecorded():
		m.raw(`,CHANNELS="`).number(int64(objects)).raw(`/JOC"`)
	case init.Channels > 0:
		m.raw(`,CHANNELS="`).number(int64(init.Channels)).raw(`"`)
	}
}

// supplementalCodecs continues a variant's attributes.
func (m *master) supplementalCodecs(v cmaf.Vision) {
	if v.Codec != "" && m.isRecorded() {
		m.raw(`,SUPPLEMENTAL-CODECS="`).raw(v.Codec).raw("/").raw(v.Brand).raw(`"`)
	}
}

// vision continues the attributes of a Representation, as SCTE 214-1 has it.
func (w periodWriter) vision(v cmaf.Vision) {
	if v.Codec != "" && w.record(w.row).Version >= outcome.Recorded {
		w.raw(`" xmlns:scte214="urn:scte:dash:scte214-extensions" scte214:supplementalCodecs="`).raw(v.Codec).raw(`" scte214:supplementalProfiles="`).raw(v.Brand)
	}
}

func (w periodWriter) atmos(init *cmaf.Init) {
	const scheme = "tag:dolby.com,2018:dash:EC3_Extension"
	if objects := init.AtmosComplexity(); objects > 0 && w.record(w.row).Version >= outcome.Recorded {
		w.descriptor("SupplementalProperty", scheme+"Type:2018", "JOC")
		w.descriptor("SupplementalProperty", scheme+"ComplexityIndex:2018", strconv.Itoa(objects))
	}
}
