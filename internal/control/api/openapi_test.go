package api

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/plan/document"
)

func TestOpenAPIDescribesExactlyTheRoutes(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.lost = new(false)
	answer := c.reader().expect(200, "GET /v1/openapi.json", "")
	described := map[string]document.Keys{}
	for path, item := range answer.keys["paths"].(document.Keys) {
		for method, operation := range item.(document.Keys) {
			if method != "parameters" {
				described[strings.ToUpper(method)+" "+path] = operation.(document.Keys)
			}
		}
	}
	for _, r := range routes {
		call := r.method + " " + r.path
		operation := described[call]
		delete(described, call)
		var query []string
		parameters, _ := operation["parameters"].([]any)
		for _, p := range parameters {
			if p := p.(document.Keys); p["in"] == "query" {
				query = append(query, p["name"].(string))
			}
		}
		slices.Sort(query)
		if operation["x-role"] != string(r.role) || operation["responses"] == nil || !slices.Equal(query, slices.Sorted(slices.Values(r.parameters()))) {
			t.Errorf("%s needs %s and takes %v, and is described as %s", call, r.role, r.parameters(), document.Of(operation))
		}
	}
	for call := range described {
		t.Errorf("%s is described, and has no route", call)
	}
	for _, ref := range regexp.MustCompile(`"#/components/(\w+)/(\w+)"`).FindAllStringSubmatch(answer.Body.String(), -1) {
		if answer.keys["components"].(document.Keys)[ref[1]].(document.Keys)[ref[2]] == nil {
			t.Errorf("%s leads nowhere", ref[0])
		}
	}

	c.lost = nil
	known := c.admin().expect(422, "PATCH /v1/channels/news", `{"unknown": 1}`).Body.String()
	for key := range answer.keys["components"].(document.Keys)["schemas"].(document.Keys)["Channel"].(document.Keys)["properties"].(document.Keys) {
		if !strings.Contains(known, " "+key) {
			t.Errorf("a channel has no key %s", key)
		}
	}
}

// FuzzCall checks that no body makes a call fail inside, or leaves a plan that a node cannot read.
func FuzzCall(f *testing.F) {
	for i := range routes {
		for _, body := range []string{match, secondGroup, `{"end": "2031-01-01T00:00:00Z", "holds": [null, {"from": 1}]}`, `{"file": {"topology": null, "channels": {"x": 1}}}`, `[null]`} {
			f.Add(uint8(i), "news", body)
		}
	}
	f.Fuzz(func(t *testing.T, route uint8, name, body string) {
		c, r := newCluster(t, planText(1, "")), routes[int(route)%len(routes)]
		path := strings.NewReplacer("{name}", url.PathEscape(name), "{event}", "1").Replace(r.path)
		if a := c.admin().call(r.method+" "+path, body); a.Code >= 500 {
			t.Errorf("got %d %s", a.Code, a.Body)
		}
		c.shareOf("a-store-0")
	})
}
