// Package needs ends a test that lacks something which a developer's machine may not have, and CI must.
package needs

import (
	"os"
	"testing"
)

// Require skips the test if err says that it cannot have a thing. With CI=true it fails the test instead.
func Require(t testing.TB, thing string, err error) {
	t.Helper()
	switch {
	case err == nil:
	case os.Getenv("CI") == "true":
		t.Fatalf("CI must provide %s: %v", thing, err)
	default:
		t.Skipf("it needs %s: %v", thing, err)
	}
}
