package manifest

import (
	"os"
	"regexp"
	"testing"
)

// Viewers who wait for one part in another location are woken too late.
func TestNginxTakesEveryNameOfAPartForOne(t *testing.T) {
	file, err := os.ReadFile("../../../deploy/nginx/lockstep.conf")
	if err != nil {
		t.Fatal(err)
	}
	location := regexp.MustCompile(string(regexp.MustCompile(`location ~ (\S*part/\S*) \{`).FindSubmatch(file)[1]))
	for name, isPart := range map[string]bool{
		PartFolder + "90000.m4s":          true,
		CutFolder + "10/90000-96000.m4s":  true,
		CutFolder + "90000-96000.m4s":     false,
		CutFolder + "10/90000.m4s":        false,
		PartFolder + CutFolder + "90.m4s": true,
	} {
		if location.MatchString("/out/ssai/news/720p/"+name) != isPart {
			t.Errorf("%s is taken for a part: %t", name, !isPart)
		}
	}
}
