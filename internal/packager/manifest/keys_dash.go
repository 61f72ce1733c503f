package manifest

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// protectionNamespaces declares the prefixes that key servers' XML may use without declaring them, and Clear Key's.
const protectionNamespaces = `" xmlns:cenc="urn:mpeg:cenc:2013" xmlns:mspr="urn:microsoft:playready" xmlns:dashif="https://dashif.org/CPS`

// dashSystems has each DRM's id and name in an MPD. FairPlay has none.
var dashSystems = map[config.DRM]struct{ id, name string }{
	config.Widevine:  {"edef8ba9-79d6-4ace-a3c8-27dcd51d21ed", "Widevine"},
	config.PlayReady: {"9a04f079-9840-4286-ab92-e65be0885f95", "MSPR 2.0"},
	config.ClearKey:  {"e2719d58-a985-b3c9-781a-b030af78d30e", "ClearKey1.0"},
}

// keyClass returns what tracks must share to be in one AdaptationSet, since that names one key.
func (w periodWriter) keyClass(track int) presentation.Class {
	if !w.Channel.Protected() {
		return 0
	}
	return presentation.ClassOf(&w.Channel.Tracks[track])
}

func (w periodWriter) contentProtection(key *presentation.Key) {
	if key == nil {
		return
	}
	id := key.ID[:]
	w.raw(`<ContentProtection schemeIdUri="urn:mpeg:dash:mp4protection:2011" value="cbcs" cenc:default_KID="`)
	w.raw(fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])).raw("\"/>\n")
	for _, s := range key.Systems {
		system, signalled := dashSystems[s.System]
		if !signalled {
			continue
		}
		w.raw(`<ContentProtection schemeIdUri="urn:uuid:`).raw(system.id).raw(`" value="`).raw(system.name).raw(`">`)
		switch {
		case s.ContentProtection != "":
			w.raw(s.ContentProtection) // stores have checked that it is well formed
		case len(s.PSSH) > 0:
			w.raw("<cenc:pssh>").raw(base64.StdEncoding.EncodeToString(s.PSSH)).raw("</cenc:pssh>")
		case GivesKeys(w.Channel) && w.Wrapping != nil && w.record(w.row).Corrected():
			w.inlineLicence()
		case w.LicenceIsGuess && w.record(w.row).Version >= outcome.Recorded: // the player must be told the licence server
		case GivesKeys(w.Channel) && w.LicenceBase != "": // players would take a relative URL to start from their page
			w.raw("<dashif:Laurl>").folder(w.LicenceBase, w.Listing).raw(LicenceFile + "</dashif:Laurl>")
		}
		w.raw("</ContentProtection>\n")
	}
}

// switching names the sets that differ from s only in their key, so that a player moves among them as within one.
func (w periodWriter) switching(s set, all []set) {
	if !w.Channel.Protected() || s.withheld {
		return
	}
	var others []string
	for _, other := range all {
		if other.id != s.id && !other.withheld && w.purpose(other.tracks[0]) == w.purpose(s.tracks[0]) {
			others = append(others, strconv.Itoa(other.id))
		}
	}
	if others != nil {
		w.descriptor("SupplementalProperty", "urn:mpeg:dash:adaptation-set-switching:2016", strings.Join(others, ","))
	}
}
