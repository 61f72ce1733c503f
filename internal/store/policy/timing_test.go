package policy

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// durations returns the constants of timing.go.
func durations(t *testing.T) map[string]time.Duration {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "timing.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	// Its functions use the rest of the package, so there are errors, but none in the constants.
	checker := types.Config{Importer: importer.ForCompiler(files, "source", nil), Error: func(error) {}}
	pkg, _ := checker.Check("policy", files, []*ast.File{file}, nil)
	all := map[string]time.Duration{}
	for _, name := range pkg.Scope().Names() {
		if c, ok := pkg.Scope().Lookup(name).(*types.Const); ok && c.Type().String() == "time.Duration" {
			nanoseconds, _ := constant.Int64Val(c.Val())
			all[name] = time.Duration(nanoseconds)
		}
	}
	return all
}

// spelled matches a duration as the manual writes it.
func spelled(d time.Duration) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`[ (](%d ms|%g s|%g min)\b`, d.Milliseconds(), d.Seconds(), d.Minutes()))
}

func TestTheManualHasEveryDuration(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/developers/timeouts.md")
	if err != nil {
		t.Fatal(err)
	}
	all, listed := durations(t), map[string]bool{}
	for row := range strings.Lines(string(manual)) {
		for _, match := range regexp.MustCompile("`([A-Z][A-Za-z]+)`").FindAllStringSubmatch(row, -1) {
			name := match[1]
			listed[name] = true
			if d, known := all[name]; !known {
				t.Errorf("docs/developers/timeouts.md names %s, which timing.go lacks", name)
			} else if !spelled(d).MatchString(row) {
				t.Errorf("%s is %v, but docs/developers/timeouts.md says:\n%s", name, d, row)
			}
		}
	}
	for name, d := range all {
		if !listed[name] {
			t.Errorf("no row of docs/developers/timeouts.md names `%s`, which is %v", name, d)
		}
	}
}

func TestNoOtherFileHasADuration(t *testing.T) {
	store, unit := os.DirFS(".."), regexp.MustCompile(`time\.(Microsecond|Millisecond|Second|Minute)\b`)
	err := fs.WalkDir(store, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || path == "policy/timing.go" {
			return err
		}
		code, err := fs.ReadFile(store, path)
		if unit.Match(code) {
			t.Errorf("%s has a duration of its own; put it in policy/timing.go, with its reason", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
