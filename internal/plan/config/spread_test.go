package config

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func TestASpreadArchiveNamesItsPlaces(t *testing.T) {
	with := func(archive string) string {
		text := string(Marshal(mustParse(t, example(t))))
		at := regexp.MustCompile(`(?m)^    archive: .*$`).FindStringIndex(text)
		return text[:at[0]] + "    archive: " + archive + text[at[1]:]
	}
	c := mustParse(t, with(`{s3: {endpoint: "https://s3.example.net", bucket: "part-{n}", prefix: north}, spread: 3}`))
	places := c.Regions[0].Archive.Places()
	if want := (S3{Endpoint: "https://s3.example.net", Bucket: "part-3", Prefix: "north/_3-of-3"}); len(places) != 3 || *places[2].S3 != want {
		t.Errorf("the last of %d places is %+v", len(places), places[len(places)-1].S3)
	}
	if back := mustParse(t, string(Marshal(c))); !reflect.DeepEqual(back.Regions[0].Archive, c.Regions[0].Archive) {
		t.Errorf("it is read back as %+v", back.Regions[0].Archive)
	}
	for archive, cause := range map[string]string{
		`{dir: /srv/a, spread: 1}`:                                       "spread",
		`{dir: /srv/a, spread: 65}`:                                      "64",
		`{s3: {endpoint: "https://s3.example.net", bucket: "part-{n}"}}`: "is needed",
	} {
		if _, err := Parse([]byte(with(archive)), "/"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", archive, err)
		}
	}
}
