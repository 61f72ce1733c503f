package docs

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markedBug = regexp.MustCompile(`openbug\.Expect\([\w.]+, "([a-z0-9-]+)"`)
	linkedBug = regexp.MustCompile(`\((?:\.\./)?journal/bugs/([a-z0-9-]+)\.md\)`)
)

func named(pattern *regexp.Regexp, texts ...string) (bugs []string) {
	for _, match := range pattern.FindAllStringSubmatch(strings.Join(texts, "\n"), -1) {
		bugs = append(bugs, match[1])
	}
	slices.Sort(bugs)
	return slices.Compact(bugs)
}

func TestTheJournalTheMarkedTestsAndTheKnownIssuesNameTheSameBugs(t *testing.T) {
	pages := files(t, ".md")
	var open []string
	for _, name := range slices.Sorted(maps.Keys(pages)) {
		if path.Dir(name) != "journal/bugs" || path.Base(name) == "README.md" {
			continue
		}
		if !strings.Contains(pages["journal/bugs/README.md"], "("+path.Base(name)+")") {
			t.Errorf("%s is not in its index", name)
		}
		if title, _, _ := strings.Cut(pages[name], "\n"); strings.HasSuffix(title, " (open)") {
			open = append(open, strings.TrimSuffix(path.Base(name), ".md"))
		}
	}
	slices.Sort(open)
	if marked := named(markedBug, slices.Collect(maps.Values(files(t, "_test.go")))...); !slices.Equal(marked, open) {
		t.Errorf("tests are marked for\n%v, and the journal has open\n%v", marked, open)
	}
	if listed := named(linkedBug, pages["docs/known-issues.md"]); !slices.Equal(listed, open) {
		t.Errorf("docs/known-issues.md lists\n%v, and the journal has open\n%v", listed, open)
	}
}

func TestTheReadmeHasTheFirstFiveKnownIssues(t *testing.T) {
	pages := files(t, ".md")
	inOrder := func(page string) (bugs []string) {
		for _, match := range linkedBug.FindAllStringSubmatch(pages[page], -1) {
			bugs = append(bugs, match[1])
		}
		return bugs
	}
	all := inOrder("docs/known-issues.md")
	if listed, worst := inOrder("README.md"), all[:min(5, len(all))]; !slices.Equal(listed, worst) {
		t.Errorf("the README lists\n%v, and docs/known-issues.md begins with\n%v", listed, worst)
	}
}
