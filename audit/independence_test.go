package main

import (
	"os/exec"
	"strings"
	"testing"
)

func TestImportsNothingOfTheProduct(t *testing.T) {
	output, err := exec.Command("go", "list", "-tags", "system", "-test", "-deps", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.Lines(string(output)) {
		if strings.HasPrefix(name, "lockstep/") && !strings.HasPrefix(name, "lockstep/audit") {
			t.Errorf("the audit imports %s", name)
		}
	}
}
