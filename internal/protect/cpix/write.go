package cpix

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"text/template"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// The prefixes are those of SPEKE's examples, on which some servers rely. Package xml cannot write them.
var layout = template.Must(template.New("").Parse(`<?xml version="1.0" encoding="UTF-8"?>
<cpix:CPIX contentId="{{html .ContentID}}" version="2.3" xmlns:cpix="urn:dashif:org:cpix" xmlns:pskc="urn:ietf:params:xml:ns:keyprov:pskc">
<cpix:ContentKeyList>{{range .Keys}}
  <cpix:ContentKey kid="{{html .ID}}" commonEncryptionScheme="{{html .Scheme}}" explicitIV="{{html .IV}}">
    {{- with .Value}}<cpix:Data><pskc:Secret><pskc:PlainValue>{{html .}}</pskc:PlainValue></pskc:Secret></cpix:Data>{{end -}}
  </cpix:ContentKey>{{end}}
</cpix:ContentKeyList>
<cpix:DRMSystemList>{{range .Systems}}
  <cpix:DRMSystem kid="{{html .KeyID}}" systemId="{{html .SystemID}}">
    {{- range .PSSH}}<cpix:PSSH>{{html .}}</cpix:PSSH>{{end}}
    {{- range .ContentProtection}}<cpix:ContentProtectionData>{{html .}}</cpix:ContentProtectionData>{{end}}
    {{- range .HLS}}<cpix:HLSSignalingData playlist="{{html .Playlist}}">{{html .Value}}</cpix:HLSSignalingData>{{end -}}
  </cpix:DRMSystem>{{end}}
</cpix:DRMSystemList>
{{with .Periods}}<cpix:ContentKeyPeriodList>{{range .}}
  <cpix:ContentKeyPeriod id="{{html .ID}}"{{with .Index}} index="{{.}}"{{end}}/>{{end}}
</cpix:ContentKeyPeriodList>
{{end}}<cpix:ContentKeyUsageRuleList>{{range .Rules}}
  <cpix:ContentKeyUsageRule kid="{{html .KeyID}}" intendedTrackType="{{html .TrackType}}">
    {{- range .Periods}}<cpix:KeyPeriodFilter periodId="{{html .ID}}"/>{{end}}
    {{- range .Video}}<cpix:VideoFilter{{with .MinPixels}} minPixels="{{.}}"{{end}}{{with .MaxPixels}} maxPixels="{{.}}"{{end}}/>{{end}}
    {{- range .Audio}}<cpix:AudioFilter/>{{end -}}
  </cpix:ContentKeyUsageRule>{{end}}
</cpix:ContentKeyUsageRuleList>
</cpix:CPIX>
`))

// Marshal writes as much of a document as SPEKE's requests and answers have.
func (d *Document) Marshal() []byte {
	var text bytes.Buffer
	err := layout.Execute(&text, d)
	if err != nil {
		panic(err) // the layout fits the type, and the writer is memory
	}
	return text.Bytes()
}

const scheme = "cbcs"

var sizes = [presentation.Classes]VideoFilter{
	presentation.SD:  {MaxPixels: presentation.MaxSDPixels},
	presentation.HD:  {MinPixels: presentation.MaxSDPixels + 1, MaxPixels: presentation.MaxHDPixels},
	presentation.UHD: {MinPixels: presentation.MaxHDPixels + 1},
}

// Request returns the SPEKE 2.0 request for keys of which the classes, ids and IVs are proposed.
func Request(r presentation.KeyRequest, proposed []presentation.Key, drms []config.DRM) *Document {
	d := &Document{ContentID: r.Channel.Name}
	var periods []PeriodFilter
	if r.Channel.Protect.Rotate > 0 {
		index := r.Channel.KeyPeriodIndex(r.From)
		d.Periods = []Period{{ID: fmt.Sprint("keyPeriod_", index), Index: &index}}
		periods = []PeriodFilter{{d.Periods[0].ID}}
	}
	for _, k := range proposed {
		id := uuid.UUID(k.ID).String()
		d.Keys = append(d.Keys, ContentKey{ID: id, IV: base64.StdEncoding.EncodeToString(k.IV[:]), Scheme: scheme})
		for _, drm := range drms {
			d.Systems = append(d.Systems, askFor(drm, id))
		}
		rule := UsageRule{KeyID: id, TrackType: k.Class.String(), Periods: periods, Video: []VideoFilter{sizes[k.Class]}}
		if k.Class == presentation.Audio {
			rule.Video, rule.Audio = nil, []AudioFilter{{}}
		}
		d.Rules = append(d.Rules, rule)
	}
	return d
}

func askFor(drm config.DRM, keyID string) DRMSystem {
	s := DRMSystem{KeyID: keyID, SystemID: SystemID(drm).String()}
	if drm != config.FairPlay {
		s.PSSH, s.ContentProtection = []string{""}, []string{""}
	}
	if drm != config.ClearKey {
		s.HLS = []HLSTags{{Playlist: "media"}, {Playlist: "master"}}
	}
	return s
}
