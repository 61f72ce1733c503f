// Package cpix reads and writes the DASH-IF's Content Protection Information Exchange format, which SPEKE 2.0 also speaks.
//
// A document has keys in the clear, so no error quotes anything from one. Unknown elements are ignored, since real servers add their own.
package cpix

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes bounds a document.
const MaxBytes = 16 << 20

// Document is the part of CPIX that Lockstep uses. Binary values are in base64, and ids are UUIDs.
type Document struct {
	XMLName   xml.Name     `xml:"CPIX"`
	ContentID string       `xml:"contentId,attr"`
	Keys      []ContentKey `xml:"ContentKeyList>ContentKey"`
	Systems   []DRMSystem  `xml:"DRMSystemList>DRMSystem"`
	Periods   []Period     `xml:"ContentKeyPeriodList>ContentKeyPeriod"`
	Rules     []UsageRule  `xml:"ContentKeyUsageRuleList>ContentKeyUsageRule"`

	Signatures []struct{} `xml:"Signature"` // see ParseSigned
}

// ContentKey is one key. A request has no Value.
type ContentKey struct {
	ID        string    `xml:"kid,attr"`
	IV        string    `xml:"explicitIV,attr"`
	Scheme    string    `xml:"commonEncryptionScheme,attr"`
	Value     string    `xml:"Data>Secret>PlainValue"`
	Encrypted *struct{} `xml:"Data>Secret>EncryptedValue"`
}

// DRMSystem is one system's signalling of one key. In a request, the fields that are asked for are present and empty.
type DRMSystem struct {
	KeyID             string    `xml:"kid,attr"`
	SystemID          string    `xml:"systemId,attr"`
	PSSH              []string  `xml:"PSSH"` // some servers repeat an element, and leave one empty
	ContentProtection []string  `xml:"ContentProtectionData"`
	KeyURI            string    `xml:"URIExtXKey"`
	HLS               []HLSTags `xml:"HLSSignalingData"`
}

// HLSTags is the key tags of the "media" or the "master" playlist.
type HLSTags struct {
	Playlist string `xml:"playlist,attr"`
	Value    string `xml:",chardata"`
}

// Period is a key period, which has an index or times.
type Period struct {
	ID    string `xml:"id,attr"`
	Index *int64 `xml:"index,attr"`
	Start string `xml:"start,attr"`
	End   string `xml:"end,attr"`
}

// UsageRule says which tracks have a key. They must pass one filter of each kind that it has.
type UsageRule struct {
	KeyID     string         `xml:"kid,attr"`
	TrackType string         `xml:"intendedTrackType,attr"`
	Periods   []PeriodFilter `xml:"KeyPeriodFilter"`
	Video     []VideoFilter  `xml:"VideoFilter"`
	Audio     []AudioFilter  `xml:"AudioFilter"`
	Labels    []struct{}     `xml:"LabelFilter"`
	Bitrates  []struct{}     `xml:"BitrateFilter"`
}

// PeriodFilter names a Period.
type PeriodFilter struct {
	ID string `xml:"periodId,attr"`
}

// VideoFilter passes pictures of some sizes, rates and colours. A limit of 0 is none.
type VideoFilter struct {
	MinPixels int     `xml:"minPixels,attr"`
	MaxPixels int     `xml:"maxPixels,attr"`
	MinFPS    float64 `xml:"minFps,attr"` // which itself does not pass
	MaxFPS    float64 `xml:"maxFps,attr"`
	HDR       *bool   `xml:"hdr,attr"`
	WideGamut *bool   `xml:"wcg,attr"`
}

// AudioFilter likewise passes sound.
type AudioFilter struct {
	MinChannels int `xml:"minChannels,attr"`
	MaxChannels int `xml:"maxChannels,attr"`
}

// Parse reads a document.
func Parse(text []byte) (*Document, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("it is over the limit of %d MiB", MaxBytes>>20)
	}
	var d Document
	decoder := xml.NewDecoder(withoutBOM(text))
	decoder.CharsetReader = charsetReader
	err := decoder.Decode(&d)
	syntax, isSyntax := errors.AsType[*xml.SyntaxError](err)
	switch {
	case isSyntax:
		return nil, fmt.Errorf("it is not well-formed XML, on line %d", syntax.Line)
	case err != nil:
		return nil, errors.New("it is not a CPIX document")
	}
	return &d, nil
}

func withoutBOM(text []byte) io.Reader {
	return transform.NewReader(bytes.NewReader(text), unicode.BOMOverride(transform.Nop))
}

func charsetReader(label string, r io.Reader) (io.Reader, error) {
	if strings.HasPrefix(strings.ToLower(label), "utf-16") {
		return r, nil // it is UTF-8 by now, or its declaration could not have been read
	}
	return charset.NewReaderLabel(label, r)
}

// decode reads base64, which XML lets be broken into lines.
func decode(text string) ([]byte, bool) {
	b, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), ""))
	return b, err == nil
}
