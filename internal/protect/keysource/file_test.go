package keysource

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"golang.org/x/text/encoding/unicode"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/spekemock"
	"lockstep/internal/protocol/presentation"
)

// fromFile fetches slot 100 of a channel with 720p25 and 1080p50, from a file with keys 1 and 2 and then more text.
func fromFile(t *testing.T, drm config.DRM, more string, recode func(string) string) (*presentation.KeySet, error) {
	ch, keys := *channel, ""
	ch.Tracks = []config.Track{
		{Name: "720p", Kind: config.Video, Width: 1280, Height: 720, Grid: timeline.Grid{Rate: timeline.NewRatio(25, 1)}},
		{Name: "1080p", Kind: config.Video, Width: 1920, Height: 1080, Grid: timeline.Grid{Rate: timeline.NewRatio(50, 1)}},
	}
	for _, id := range []uuid.UUID{{1}, {2}} {
		keys += fmt.Sprintf(`<ContentKey kid="%s"><Data><Secret><PlainValue>%s</PlainValue></Secret></Data></ContentKey>`, id, encode(string(id[:])))
	}
	c := clusterWith(t, config.KeyServer{CPIX: "keys.xml", Systems: []config.DRM{drm}})
	put(t, c, "keys.xml", recode(`<CPIX><ContentKeyList>`+keys+`</ContentKeyList>`+more+`</CPIX>`))
	return new(Sources).Fetch(t.Context(), c, presentation.KeyRequest{Channel: &ch, From: 100, To: 130}, wrappingKey)
}

// rules gives each of the keys a filter.
func rules(filters ...string) (text string) {
	for i, filter := range filters {
		text += fmt.Sprintf(`<ContentKeyUsageRule kid="%s">%s</ContentKeyUsageRule>`, uuid.UUID{byte(i + 1)}, filter)
	}
	return "<ContentKeyUsageRuleList>" + text + "</ContentKeyUsageRuleList>"
}

func periods(first, second string) string {
	return `<ContentKeyPeriodList><ContentKeyPeriod id="a" ` + first + `/><ContentKeyPeriod id="b" ` + second + `/></ContentKeyPeriodList>` +
		rules(`<KeyPeriodFilter periodId="a"/>`, `<KeyPeriodFilter periodId="b"/>`)
}

func TestAFilesRulesAndTimesAreFollowed(t *testing.T) {
	inUTF16 := func(text string) string {
		text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="utf-16"?>` + text)
		return text
	}
	inLatin := func(text string) string { return `<?xml version="1.0" encoding="ISO-8859-1"?>` + text }
	for text, want := range map[string]string{
		rules(`<VideoFilter maxPixels="921600"/>`, `<VideoFilter minPixels="921601"/>`): "tracks 720p and 1080p different keys",
		rules(`<VideoFilter minPixels="921601"/>`):                                      "track 720p: no usage rule",
		rules(`<VideoFilter minFps="50"/>`, `<VideoFilter maxFps="50"/>`):               "key 2 until 0 for 2",
		periods(`start="1970-01-01T00:00:00Z"`, `start="1970-01-01T00:01:00Z"`):         fmt.Sprint("key 2 until ", config.Forever),
		periods(`start="1970-01-01T00:00:00"`, `start="1970-01-01T00:03:31"`):           "key 1 until 106",
		periods(`end="1970-01-01T00:01:00Z"`, `end="1970-01-01T01:03:30+01:00"`):        "key 2 until 105",
		periods(`end="1970-01-01T00:03:30Z"`, `start="1970-01-01T00:03:34Z"`):           "key 1 until 107",
		periods(`start="noon"`, ""):                                                     "is not a time",
	} {
		for _, recode := range []func(string) string{strings.Clone, inUTF16, inLatin} {
			set, err := fromFile(t, config.ClearKey, text, recode)
			got := fmt.Sprint(err)
			if err == nil {
				got = fmt.Sprint("key ", set.Keys[0].ID[0], " until ", set.Until, " for ", set.Tracks)
			}
			if !strings.Contains(got, want) {
				t.Errorf("%s gives %s, want %s", text, got, want)
			}
		}
	}
}

func psshOf(drm config.DRM, data string) string {
	size, system := func(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }, cpix.SystemID(drm)
	return encode(string(slices.Concat(size(32+len(data)), []byte("pssh"), size(0), system[:], size(len(data)), []byte(data))))
}

func TestSignallingWorksOrIsRefused(t *testing.T) {
	tag := func(more string) string {
		return "<HLSSignalingData>" + encode(`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://a",KEYFORMAT="com.apple.streamingkeydelivery"`+more) + "</HLSSignalingData>"
	}
	box := psshOf(config.Widevine, "data")
	inner := "<cenc:pssh>" + box + "</cenc:pssh>"
	for _, given := range []struct {
		drm          config.DRM
		fields, want string
	}{
		{config.FairPlay, tag(""), "no IV"},
		{config.FairPlay, "<URIExtXKey>" + encode("skd://a") + "</URIExtXKey>", "no IV"},
		{config.FairPlay, tag(",IV=0x" + strings.Repeat("AB", 16)), strings.Repeat("ab", 16)},
		{config.PlayReady, "<PSSH>" + psshOf(config.PlayReady, "A\x00E\x00S\x00C\x00T\x00R\x00") + "</PSSH>", "says AESCTR"},
		{config.Widevine, "<PSSH>" + box + "</PSSH><ContentProtectionData>" + encode("<ContentProtection>"+inner+"</ContentProtection>") + "</ContentProtectionData>", "[" + inner + "]"},
	} {
		system := fmt.Sprintf(`<DRMSystemList><DRMSystem kid="%s" systemId="%s">%s</DRMSystem></DRMSystemList>`, uuid.UUID{1}, cpix.SystemID(given.drm), given.fields)
		set, err := fromFile(t, given.drm, system+rules(""), strings.Clone)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%x [%s]", set.Keys[0].IV, set.Keys[0].Systems[0].ContentProtection)
		}
		if !strings.Contains(got, given.want) {
			t.Errorf("%s gives %s, want %s", given.drm, got, given.want)
		}
	}
}

func TestAServerWhoseOwnIDsChangeTheirKeysIsRefused(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		_, err := fetchFrom(t, &spekemock.Server{Edit: func(d *cpix.Document) {
			asked, own := d.Keys[0].ID, uuid.UUID{7}
			d.Keys[0].ID, d.Rules[0].KeyID = own.String(), own.String()
			for i := range d.Systems {
				if d.Systems[i].KeyID == asked {
					d.Systems[i].KeyID = own.String()
				}
			}
			if keeps {
				d.Keys[0].Value = encode(string(own[:]))
			}
		}})
		if (err == nil) != keeps {
			t.Errorf("it keeps its keys: %v; got %v", keeps, err)
		}
	}
}
