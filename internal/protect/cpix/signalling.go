package cpix

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Signalling goes into manifests as it is. So it is checked here to be only key tags, and only balanced XML.

// maxField bounds each of a system's four fields, and so a presentation record.
const maxField = 8 << 10

var systemIDs = map[config.DRM]uuid.UUID{
	config.Widevine:  uuid.MustParse("edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"),
	config.PlayReady: uuid.MustParse("9a04f079-9840-4286-ab92-e65be0885f95"),
	config.FairPlay:  uuid.MustParse("94ce86fb-07ff-4f43-adb8-93d2fa968ca2"),
	config.ClearKey:  uuid.MustParse("1077efec-c0b2-4d02-ace3-3c1e52e2fb4b"),
}

// SystemID returns the id by which CPIX names a system.
func SystemID(drm config.DRM) uuid.UUID { return systemIDs[drm] }

const mediaTag, masterTag = "#EXT-X-KEY:", "#EXT-X-SESSION-KEY:"

func (d *Document) signalling(drm config.DRM, keyID uuid.UUID) (s presentation.Signalling, err error) {
	if drm == config.ClearKey {
		return presentation.Signalling{System: drm}, nil
	}
	i := slices.IndexFunc(d.Systems, func(s DRMSystem) bool {
		return strings.EqualFold(s.KeyID, keyID.String()) && strings.EqualFold(s.SystemID, SystemID(drm).String())
	})
	if i < 0 {
		return s, errors.New("it has no DRMSystem")
	}
	s, err = d.Systems[i].decoded(drm)
	if err != nil {
		return s, err
	}
	s, err = Complete(s, keyID)
	if err != nil {
		return s, err
	}
	return s, cmp.Or(checkTags(s.MediaTags, mediaTag), checkTags(s.MasterTags, masterTag), checkXML(s.ContentProtection, s.PSSH))
}

func (given *DRMSystem) decoded(drm config.DRM) (s presentation.Signalling, err error) {
	read := func(element string, texts ...string) (value string) {
		for _, text := range texts {
			b, isBase64 := decode(text)
			if !isBase64 || len(b) > maxField {
				err = fmt.Errorf("its %s is not base64, or is over %d KiB", element, maxField>>10)
			}
			value = cmp.Or(value, string(b))
		}
		return value
	}
	s.System = drm
	if drm != config.FairPlay {
		s.PSSH = []byte(read("PSSH", given.PSSH...))
		s.ContentProtection = children(strings.TrimSpace(read("ContentProtectionData", given.ContentProtection...)))
	}
	for _, tags := range given.HLS {
		lines := strings.ReplaceAll(strings.TrimSpace(read("HLSSignalingData", tags.Value)), "\r\n", "\n")
		if tags.Playlist == "master" || tags.Playlist == "multiVariant" {
			s.MasterTags = lines
		} else {
			s.MediaTags = lines
		}
	}
	if drm == config.FairPlay && s.MediaTags == "" && given.KeyURI != "" {
		uri := read("URIExtXKey", given.KeyURI)
		s.MediaTags = fmt.Sprintf(`%sMETHOD=SAMPLE-AES,URI=%q,KEYFORMAT="com.apple.streamingkeydelivery",KEYFORMATVERSIONS="1"`, mediaTag, uri)
	}
	return s, err
}

// children returns what is inside a whole ContentProtection element, as CPIX had it before 2.2. Anything else stays as it is.
func children(text string) string {
	var whole struct {
		XMLName xml.Name `xml:"ContentProtection"`
		Inner   string   `xml:",innerxml"`
	}
	if xml.Unmarshal([]byte(text), &whole) != nil {
		return text
	}
	return strings.TrimSpace(whole.Inner)
}

var ivAttribute = regexp.MustCompile(`[:,]IV=0[xX]([0-9a-fA-F]{32})\b`)

// taggedIV returns the IV of some key tags, or nil.
func taggedIV(tags string) []byte {
	match := ivAttribute.FindStringSubmatch(tags)
	if match == nil {
		return nil
	}
	iv, _ := hex.DecodeString(match[1]) // the pattern has checked it
	return iv
}

// namesCounterMode reports whether a PlayReady object, whose header is in UTF-16, is for the scheme cenc.
func namesCounterMode(object []byte) bool {
	return bytes.Contains(bytes.ReplaceAll(object, []byte{0}, nil), []byte("AESCTR"))
}

var errCounterMode = errors.New("its header says AESCTR, and cbcs needs one of version 4.3 that says AESCBC")

// Complete adds the fields that follow from the others. A file that was made for DASH has no tags, for one.
func Complete(s presentation.Signalling, keyID [16]byte) (presentation.Signalling, error) {
	encode := base64.StdEncoding.EncodeToString
	data, isBox := psshData(s.PSSH, SystemID(s.System))
	element := `<pssh xmlns="urn:mpeg:cenc:2013">` + encode(s.PSSH) + `</pssh>`
	var attributes string
	switch {
	case s.System == config.FairPlay && s.MediaTags == "":
		return s, errors.New("it has no HLSSignalingData for the media playlist")
	case s.System == config.FairPlay:
		element = ""
	case !isBox:
		return s, errors.New("its PSSH is not a whole box of that system")
	case s.System == config.PlayReady && namesCounterMode(data):
		return s, errCounterMode
	case s.System == config.PlayReady:
		element += `<pro xmlns="urn:microsoft:playready">` + encode(data) + `</pro>`
		attributes = `URI="data:text/plain;charset=UTF-16;base64,` + encode(data) + `",KEYFORMAT="com.microsoft.playready"`
	default:
		attributes = fmt.Sprintf(`URI="data:text/plain;base64,%s",KEYID=0x%X,KEYFORMAT="%s"`, encode(s.PSSH), keyID, SystemID(s.System).URN())
	}
	s.ContentProtection = cmp.Or(s.ContentProtection, element)
	s.MediaTags = cmp.Or(s.MediaTags, mediaTag+"METHOD=SAMPLE-AES,"+attributes+`,KEYFORMATVERSIONS="1"`)
	s.MasterTags = cmp.Or(s.MasterTags, strings.ReplaceAll(s.MediaTags, mediaTag, masterTag))
	return s, nil
}

// psshData returns what a pssh box carries for its system.
func psshData(box []byte, system uuid.UUID) (data []byte, ok bool) {
	const head = 28 // its size, type, version, flags and system
	if len(box) < head+4 || int(binary.BigEndian.Uint32(box)) != len(box) || string(box[4:8]) != "pssh" || uuid.UUID(box[12:head]) != system {
		return nil, false
	}
	at := int64(head)
	if box[8] > 0 { // it lists key ids
		at += 4 + 16*int64(binary.BigEndian.Uint32(box[at:]))
	}
	if at+4 > int64(len(box)) {
		return nil, false
	}
	data = box[at+4:]
	return data, int(binary.BigEndian.Uint32(box[at:])) == len(data)
}

var attribute = regexp.MustCompile(`^([A-Z0-9-]+)=("[ !#-~]*"|[!#-+\--~]+)(,|$)`)

func checkTags(lines, tag string) error {
	for line := range strings.SplitSeq(lines, "\n") {
		rest, isTag := strings.CutPrefix(line, tag)
		values := map[string]string{}
		for isTag && rest != "" {
			match := attribute.FindStringSubmatch(rest)
			isTag = match != nil && values[match[1]] == ""
			if isTag {
				values[match[1]], rest = match[2], rest[len(match[0]):]
			}
		}
		switch {
		case !isTag || values["URI"] == "":
			return fmt.Errorf("its HLSSignalingData has a line that is not a whole %s tag", strings.Trim(tag, "#:"))
		case values["METHOD"] != "SAMPLE-AES":
			return errors.New("its key tag's METHOD is not SAMPLE-AES, which cbcs needs")
		case values["KEYFORMAT"] == "" || values["KEYFORMAT"] == `"identity"`:
			return errors.New("its key tag's KEYFORMAT names no DRM, so its URI would give the key to anyone")
		}
	}
	return nil
}

// checkXML allows elements and text. The prefixes cenc and mspr need no declaration, since an MPD has those.
func checkXML(inner string, pssh []byte) error {
	broken := errors.New("its ContentProtectionData is not well-formed XML elements")
	whole := `<outer xmlns:cenc="urn:mpeg:cenc:2013" xmlns:mspr="urn:microsoft:playready">` + inner + `</outer>`
	decoder := xml.NewDecoder(strings.NewReader(whole))
	var open []string
	for {
		token, _ := decoder.Token() // a failure gives no token
		switch token := token.(type) {
		case xml.StartElement:
			if !isSound(token) || token.Name.Local == "ContentProtection" {
				return broken
			}
			open = append(open, token.Name.Local)
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.CharData:
			copied, _ := decode(string(token))
			if open[len(open)-1] == "pssh" && !bytes.Equal(copied, pssh) {
				return errors.New("its PSSH and its ContentProtectionData have different boxes")
			}
			if open[len(open)-1] == "pro" && namesCounterMode(copied) {
				return errCounterMode
			}
		default:
			return broken
		}
		if len(open) == 0 && decoder.InputOffset() < int64(len(whole)) {
			return broken
		}
		if len(open) == 0 {
			return nil
		}
	}
}

// isSound makes two checks that package xml leaves out: every prefix is declared, and no attribute comes twice.
func isSound(element xml.StartElement) bool {
	declared := func(name xml.Name) bool {
		return name.Space == "" || name.Space == "xmlns" || strings.Contains(name.Space, ":")
	}
	seen := map[xml.Name]bool{}
	for _, a := range element.Attr {
		if seen[a.Name] || !declared(a.Name) {
			return false
		}
		seen[a.Name] = true
	}
	return declared(element.Name)
}
