package drill

import (
	"os"
	"testing"
	"testing/fstest"
	"time"
)

func TestAClusterIsFedOnceItsLastEncoderHasBegun(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"source.log": {Data: []byte(`time=2030-01-01T00:00:01.000Z level=INFO msg="source is running"`)},
		"restarted.log": {Data: []byte(`time=2030-01-01T00:00:00.000Z level=WARN msg="no plan yet"
time=2030-01-01T00:00:02.500Z level=INFO msg="encoder is running"
time=2030-01-01T00:00:09.000Z level=INFO msg="encoder is running"`)},
		"sooner.log":   {Data: []byte(`time=2030-01-01T00:00:02.000Z level=INFO msg="encoder is running"`)},
		"packager.log": {Data: []byte(`time=2030-01-01T00:00:05.000Z level=INFO msg="packager started"`)},
	})
	if err != nil {
		t.Fatal(err)
	}
	if fed, err := FedFrom(dir); err != nil || !fed.Equal(time.Date(2030, 1, 1, 0, 0, 2, 5e8, time.UTC)) {
		t.Errorf("got %v, %v", fed, err)
	}
}
