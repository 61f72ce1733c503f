package api

import (
	"net/http"
	"strings"

	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// route is one call. role is the least that may make it. Package draft says when a change needs an admin all the same.
type route struct {
	method, path string
	role         pki.Role
	query        string // the names of its parameters, apart from dry_run
	serve        func(*call) (reply, error)
}

var routes = []route{
	{"GET", "/v1/channels", pki.Reader, "after limit stage group", (*call).listChannels},
	{"PATCH", "/v1/channels", pki.Operator, "", (*call).patchChannels},
	{"GET", "/v1/channels/{name}", pki.Reader, "", (*call).getChannel},
	{"PUT", "/v1/channels/{name}", pki.Operator, "", (*call).putChannel},
	{"PATCH", "/v1/channels/{name}", pki.Operator, "", (*call).patchChannel},
	{"DELETE", "/v1/channels/{name}", pki.Operator, "", (*call).deleteChannel},
	{"POST", "/v1/channels/{name}/end", pki.Operator, "", (*call).endChannel},
	{"GET", "/v1/channels/{name}/state", pki.Reader, "", (*call).getState},
	{"GET", "/v1/channels/{name}/push", pki.Operator, "", (*call).getPush},
	{"POST", "/v1/channels/{name}/push/rotate", pki.Operator, "", (*call).rotateKey},

	{"GET", "/v1/channels/{name}/holds", pki.Reader, "", (*call).listHolds},
	{"POST", "/v1/channels/{name}/holds", pki.Operator, "", (*call).addHold},
	{"DELETE", "/v1/channels/{name}/holds", pki.Admin, "from", (*call).removeHolds},
	{"GET", "/v1/channels/{name}/takedowns", pki.Reader, "", (*call).listTakedowns},
	{"POST", "/v1/channels/{name}/takedowns", pki.Admin, "", (*call).takeDown},
	{"GET", "/v1/channels/{name}/blackouts", pki.Reader, "", (*call).listBlackouts},
	{"POST", "/v1/channels/{name}/blackouts", pki.Operator, "", (*call).addBlackout},
	{"DELETE", "/v1/channels/{name}/blackouts", pki.Operator, "outputs at from until", (*call).endBlackouts},
	{"GET", "/v1/channels/{name}/cues", pki.Reader, "", (*call).listCues},
	{"POST", "/v1/channels/{name}/cues", pki.Operator, "", (*call).fireCue},
	{"DELETE", "/v1/channels/{name}/cues/{event}", pki.Operator, "at", (*call).recallCue},
	{"GET", "/v1/channels/{name}/clip", pki.Operator, "start end video audio mixed_layouts doubted", (*call).redirectClip},

	{"GET", "/v1/ladders", pki.Reader, "", (*call).listLadders},
	{"GET", "/v1/ladders/{name}", pki.Reader, "", (*call).getLadder},
	{"PUT", "/v1/ladders/{name}", pki.Operator, "", (*call).putLadder},
	{"DELETE", "/v1/ladders/{name}", pki.Operator, "", (*call).deleteLadder},

	{"GET", "/v1/nodes", pki.Reader, "", (*call).listNodes},
	{"PATCH", "/v1/nodes", pki.Admin, "", (*call).patchNodes},
	{"GET", "/v1/nodes/{name}", pki.Reader, "", getPart(document.Node)},
	{"PUT", "/v1/nodes/{name}", pki.Admin, "", changePart(document.Node)},
	{"PATCH", "/v1/nodes/{name}", pki.Admin, "", changePart(document.Node)},
	{"DELETE", "/v1/nodes/{name}", pki.Admin, "", changePart(document.Node)},
	{"POST", "/v1/nodes/{name}/release", pki.Admin, "", (*call).releaseNode},
	{"GET", "/v1/load", pki.Reader, "", (*call).load},
	{"GET", "/v1/sites/{name}", pki.Reader, "", getPart(document.Site)},
	{"PATCH", "/v1/sites/{name}", pki.Operator, "", changePart(document.Site)},
	{"GET", "/v1/regions/{name}", pki.Reader, "", getPart(document.Region)},
	{"PATCH", "/v1/regions/{name}", pki.Admin, "", changePart(document.Region)},
	{"GET", "/v1/settings", pki.Reader, "", getPart(document.Settings)},
	{"PATCH", "/v1/settings", pki.Admin, "", changePart(document.Settings)},

	{"GET", "/v1/webhooks", pki.Reader, "", (*call).listWebhooks},
	{"GET", "/v1/catalog", pki.Reader, "channel", (*call).getCatalog},
	{"POST", "/v1/catalog", pki.Admin, "", (*call).commandCatalog},
	{"GET", "/v1/revocations", pki.Reader, "", (*call).listRevocations},
	{"PUT", "/v1/revocations/{name}", pki.Admin, "", (*call).revoke},

	{"POST", "/v1/apply", pki.Operator, "", (*call).apply},
	{"GET", "/v1/export", pki.Reader, "archived", (*call).export},
	{"GET", "/v1/history", pki.Reader, "channel ladder node after last limit", (*call).history},
	{"GET", "/v1/openapi.json", pki.Reader, "", (*call).openAPI},
}

// carriesPlan reports whether the call or its answer may be as large as the whole plan.
func (r route) carriesPlan() bool {
	return r.path == "/v1/apply" || r.path == "/v1/export" || r.path == "/v1/channels" && r.method == http.MethodPatch
}

func (r route) parameters() []string {
	names := strings.Fields(r.query)
	if r.method != http.MethodGet {
		names = append(names, "dry_run")
	}
	return names
}
