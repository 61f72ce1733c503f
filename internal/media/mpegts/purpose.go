package mpegts

import (
	"bytes"
	"strings"
)

// Purpose is what a sound is for, as the programme's map marks it.
type Purpose uint8

// A sound with no mark is the programme's main sound.
const (
	MainSound     Purpose = iota
	CleanEffects          // with no speech, by the standard. Many multiplexers mark their main sound so.
	HardOfHearing         // with clearer speech
	Description           // of the pictures, for those who cannot see them
	Commentary
	OtherPurpose // dialogue alone, a voice-over, or emergency announcements
)

func (p Purpose) String() string {
	return [...]string{"main", "clean effects", "hard of hearing", "description", "commentary", "special"}[p]
}

// audioTypes are those of ISO 13818-1's language descriptor, with ATSC's additions.
var audioTypes = map[byte]Purpose{1: CleanEffects, 2: HardOfHearing, 3: Description, 0x82: OtherPurpose, 0x84: Commentary}

// dolbyServices are AC-3's kinds of service (bsmod).
var dolbyServices = [8]Purpose{MainSound, CleanEffects, Description, HardOfHearing, OtherPurpose, Commentary, OtherPurpose, OtherPurpose}

// editorialClasses are those of DVB's supplementary audio descriptor.
var editorialClasses = map[byte]Purpose{1: Description, 2: HardOfHearing, 3: Description}

// label takes what a descriptor says of a stream's language and purpose. A mark in any descriptor outweighs
// the lack of one in another: DVB leaves the audio type at 0 for a description that is mixed by the broadcaster.
func (s *Stream) label(tag byte, body []byte) {
	const language, dvbAC3, dvbEAC3, extension, atscAC3, atscEAC3 = 0x0a, 0x6a, 0x7a, 0x7f, 0x81, 0xcc
	const supplementaryAudio = 6
	var marked Purpose
	switch {
	case tag == language && len(body) >= 3:
		if s.Language == "" {
			s.Language = string(body[:3])
		}
		if len(body) >= 4 {
			marked = audioTypes[body[3]]
		}
		if len(body) == 8 && !bytes.EqualFold(body[:3], body[4:7]) {
			s.SecondLanguage = string(body[4:7])
		}
	case tag == extension && len(body) >= 2 && body[0] == supplementaryAudio:
		marked = editorialClasses[body[1]>>2&31]
		if body[1]&1 == 1 && len(body) >= 5 {
			s.Language = string(body[2:5]) // it overrides the language descriptor's
		}
	case (tag == dvbAC3 || tag == dvbEAC3) && len(body) >= 2 && body[0]&0x80 != 0, tag == atscEAC3 && len(body) >= 2:
		marked = dolbyServices[body[1]>>3&7]
	case tag == atscAC3 && len(body) >= 3:
		marked = dolbyServices[body[2]>>5]
	}
	// British and French broadcasters put these in the place of a description's language.
	if strings.EqualFold(s.Language, "nar") || strings.EqualFold(s.Language, "qad") {
		s.Language, marked = "", Description
	}
	if marked != MainSound && (s.Purpose == MainSound || s.Purpose == CleanEffects) {
		s.Purpose = marked
	}
}
