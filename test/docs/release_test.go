package docs

import (
	"regexp"
	"testing"

	"lockstep/internal/base/monitor"
)

func TestTheChangelogAndTheChartHaveTheProgramsRelease(t *testing.T) {
	for name, pattern := range map[string]string{"CHANGELOG.md": `(?m)^## (.*)$`, "deploy/helm/lockstep/Chart.yaml": `(?m)^version: (.*)$`} {
		match := regexp.MustCompile(pattern).FindStringSubmatch(files(t, name)[name])
		if match == nil || match[1] != monitor.Release {
			t.Errorf("%s has %q, and the program is %s", name, match, monitor.Release)
		}
	}
}
